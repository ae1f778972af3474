# A blocking request hash was not quarantined

Found by the client tester, a model, by reading the code. In a test, it blocked the holder with no end.

**Cause.** With aliases the holder computes request hashes, and did so outside the run guard.

**Fix.** They pass through `Containment` under the command's name.

**Cost.** While the command is quarantined, a retry that needs those hashes gets `quarantined`.

**Test.** `QuarantineTest`.
