# A promotion lowered the round of a key that was imported with a fast clock

Found by an independent tester, a model.

**Symptom.** The clock of `import` was 10 minutes ahead. After a lossless promotion, the key's next write had a lower round.

**Cause.** A standby took each round from its own head and clock, and never from the primary's head or record.

**Fix.** `KeyRound.tryRaiseRound` raises the round to the primary's, plus that round's lead over the clock. One more than the primary's would not do: takeovers without a write, and lost writes, have rounds that the standby never sees.
With clocks that agree there is no lead, so nothing changes. A round with running merges starts over, since `fsck` would collect their pages as those of an ended round.

**Limit.** A head that 0.3.0 has replicated is raised only by the key's next write.

**Test.** `ReplicationScenarioTest.exceedsRoundsOfKeyImportedWithFastClock`.
