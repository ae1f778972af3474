# A key waited without a bound for a successor with a full heap

**Found by** a developer, a model, in the simulator.

**Symptom.** A holder had reserved the key's next round for a successor, whose heap filled before the offer arrived. Every write to the key was then refused, although other replicas had memory.

**Cause.** Only that successor, or its seal, can end such a round (safety rule 36). It dropped every offer, also those that other replicas redirected to it.

**Fix.** A replica takes a key whose round is reserved for it whatever its heap holds. Its own grants, which it gave while it had memory, bound the number of such keys.
A release without a takeover would need a new kind of head put, and saves only the entry of one key.

**Test.** `FullSuccessorScenarioTest.movesKeyWithReservedRoundToRestartedReplica`.
