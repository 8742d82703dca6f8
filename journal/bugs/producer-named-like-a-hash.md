# A producer that was named like a hash was told a wrong next number

**Found by** a model testing the gateway.

**How it showed.** `~0123456789abcdef` was told 1 after its number 1 had been saved.

**Cause.** Paths took the name for a hash, and inputs did not.

**Fix.** In a path it now stands for both. Refusing such names would have broken a program that uses one.

**Test.** `ProducerNames.OneThatLooksLikeAHashIsFoundAndForgotten`.
