# Most steps of a clock still delay jobs (open)

**Found by** a tester, a model, on real processes, and by the analysis of its other finds.

**Symptom.** Beyond `--max-clock-skew`, jobs and invoices stop until the clock is corrected.

| Fault | Cause |
| --- | --- |
| The store steps back, or all hosts step | A correction has the same readings. A vote was built for both, and [ran jobs early](../fixed/time/hosts-outvote-corrected-store.md) |
| The store steps ahead of a sole replica | A suspended machine has the same readings, and would store early times |
| The store steps ahead from a skew of 2.5 to 5 s | No host is steady, since a drift passes through such skews. Not attempted |

**Tests.** The expected failures of `ClockVoteScenarioTest`.
