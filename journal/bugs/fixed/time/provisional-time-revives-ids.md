# The provisional time made expired ids match again

Found by the tester of request ids, a model. Both symptoms were regressions of [the provisional time](clock-jump-at-first-upgraded-start.md), and needed no wrong clock.

**Symptoms**, after an upgrade from 0ae465f:

- An idle organization reused keys that were 10 days old. An erasure and a pause got 200 and had no effect, and a transaction got `id_conflict`.
- When the provisional day ended, a retry got an invoice that format 1 had erased, until the key's next checkpoint.

**Cause.** A key's last runs count as recent while the time is provisional. Only a duplicate with a result got `unavailable`, not one without a result or a conflict.
That check ended with the confirmation, but `IdReader` classifies its runs only at a load or a checkpoint.

**Fix.** Each lookup that matches is repeated if a run has expired since that classification. If the two results differ, the second one counts, or the request gets `unavailable` while the time is provisional.

**Cost.** One reading of the clock for each retry. For 24 hours after the upgrade, the reuse of such a key gets `unavailable`; a new key works. The replica has the same inputs as for a retry during a jump, so it can give neither final answer.

**Tests.** `ProvisionalClockTest`: `defersReuseOfExpiredIdUntilTheTimeIsConfirmed`, `returnsNoExpiredResultBetweenConfirmationAndCheckpoint`.
