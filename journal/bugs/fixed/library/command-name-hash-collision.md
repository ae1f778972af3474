# Commands whose names have the same hash code were duplicates

Found by the client tester, a model, by reading the code. With one id and input, `BB` after `Aa` is a duplicate, not a conflict.

**Cause.** The request hash has only `String.hashCode` of the name.

**Fix.** Registration refuses such a pair. Another hash function would have turned the retry of every saved request into a conflict.

**Cost.** An application with such names must add aliases.

**Test.** `CommandIdentityTest`.
