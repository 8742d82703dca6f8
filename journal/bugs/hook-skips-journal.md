# After a hook, a waiting handler billed a thousand times too much

**Found by** a model testing TypeScript. The manual's hook turned watt hours into kWh. A handler that had read 5,000 before it billed 150,000 cents for 150.

**Cause.** A journal passes a hook untouched, and nothing said which field a result had come from.

**Options.** Comparing the result's stored type misses a new unit in the same type. Comparing each field before and after the hook misses one that is zero by now.
Refusing every hook while a journal holds a result would refuse hooks that only fill a new field.

**Fix.** The function must be the same ([changed-past](changed-past.md)). The compiler also lists the properties that it names, and the fields that a hook plainly hands
over. The deploy is refused while a journal holds a result that may come from any other field. A journal of 0.6.0 does not say which function ran, so any result in it counts.
A journal also keeps the stored form of its messages, and the deploy is refused if a message's hook would convert that form.

**Test.** `tests/typescript/pasts.test.ts`: the cases that convert something.
