# A generated Java client sent an unset list as empty

- **Found by** a model testing with public tools.
- **How it showed.** A list whose default in the module is `{1, 2, 3}` was left unset, and the handler got `[]`.
- **Cause.** The generator fills every collection that may not be null, and sends it.
- **Fix.** The OpenAPI description calls a collection nullable if its default has entries, so the client leaves it out.
- **Not chosen.** Giving the `default` would fix the old value in the client, through every later deploy.
- **Cost.** A client that does send `null` there gets a refusal, unless it asks for lenient handling.

**Test.** `Description.HasTheRunningModulesTypes`.
