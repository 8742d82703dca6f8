# A hook was given fewer entries than were saved

**Found by** a model that ran what the journal of 0.6.0 admitted.

**How it showed.** A set's order came to ignore case, and its state had a hook. The deploy passed with no `--drop`, and two of four entries were gone.

**Cause.** The node vets a state that it converts itself. A hook's struct is loaded inside the module, where nothing compared it with its bytes.

**Fix.** The module vets the earlier struct as it loads it, for states and for messages. Merged keys, or a `SavedAs::load` that changes a value, fail the hook, and so the deploy's check.
This code is compiled into the new module, so it needs no protocol, but that module must be built with 0.6.1.

**Test.** `ChangedState.AHookIsNotGivenFewerEntriesThanWereSaved`.
