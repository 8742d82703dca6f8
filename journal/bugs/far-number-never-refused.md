# A number that an enum lacked was accepted if it lay outside -128 to 1,023

**Found by** the model that matched enumerators by name. An input of 5,002 for an enum that ends at 5,001 was saved.

**Cause.** The compiler is asked only about that range, so any other number might have been an enumerator.

**Fix.** The description that a box makes for its gateways also has the far numbers, from the debug information. Nodes keep the module's own
description, so no replay changes. It takes a module built with 0.5.1. An enum with no enumerator in the range still takes any number, since that is
how ids are often declared.

**Test.** `Deploys.AnEnumeratorWithALargeNumberMustKeepIt`.
