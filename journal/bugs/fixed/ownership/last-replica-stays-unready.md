# The only replica stayed unready after it had shed weight

- **Found by** an independent tester, a model, on real processes (C3).
- **Symptom.** The last replica was idle and held all keys, but failed `/readyz` for 68 s.
- **Cause.** Readiness returned only with the full weight, in steps, whether or not another member was left.
- **Fix.** Without a member that has its full weight, the replica takes its own back at once.
- **Test.** `SmallFleetTest.turnsReadyAfterLastPeerHasCrashed`.
