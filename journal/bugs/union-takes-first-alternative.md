# A union that nobody gave was "approved"

**Found by** a model writing an application in TypeScript. An input, a service's answer or a deploy left out a union of objects, and got the alternative that is first in the alphabet.

**Cause.** A variant's initial value was its first alternative, with the only tag that this can have. So it passed vetting.

**Fix.** The initial value now has a tag that no reader takes, and `has_default` knows that of such a union. So it behaves as a union of strings does.
A relative: `{ok: true} | {ok: false}` could become `{failed: true} | {failed: false}`, since both call their alternatives "true" and "false". A deploy that removes such a tag is now refused.

**Cost.** Once rebuilt, a program must be given such a field, also in a table before anything reads it.

**Test.** `tests/typescript/deploys.test.ts`: "a union of objects has no default".
