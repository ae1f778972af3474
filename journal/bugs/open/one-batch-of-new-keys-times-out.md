# One batch of too many new keys is refused only at its timeout (open)

Left open by [the fix for bursts](../fixed/http/burst-of-new-keys-times-out.md), and reproduced in the simulator by a developer, a model.

**Symptom.** Of one batch of 4,800 new keys on a reference core, 1,936 are saved. The others get `unavailable` after 9 s, and are not applied.

**Cause.** The queue of cold keys admits a request by its measured rate, and has none before the batch has arrived.

**Failed attempts.** Once the rate was measured, the holder's sweep refused each admitted call whose position in the queue exceeded that rate times its remaining time. One run each:

| | Saved | Refused early | Timed out | Saved if the holder is five times as fast after 1 s or 3 s |
| --- | ---: | ---: | ---: | ---: |
| Without a change | 1,936 | 0 | 2,864 | 4,800 |
| Refusal at the first measurement | 1,933 | 2,867, with a p99 of 656 ms | 0 | 1,933 |
| Refusal after a fifth of the timeout | 1,936 | 0 | 2,864 | 4,800 |

The first saves no more writes, and refuses 60% of a batch that a holder with a slow start would save, as a new JVM has. The second refused nothing, probably because
the sender resends after 1.5 s, and the refusal of a resend would make its outcome unknown. Neither was kept.

**What would fix it.** A holder cannot know its later rate, so any early refusal has the first attempt's cost. Cheaper creations, now four store requests each, would raise the limit.

**Tests.** `AdmissionScenarioTest.refusesExcessOfOneBatchOfNewKeysBeforeTimeout` is an expected failure. `savesBatchOfNewKeysIfHolderAcceleratesBeforeTimeout` has the last column.
