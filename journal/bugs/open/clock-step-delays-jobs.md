# A step of a clock delays jobs (open)

**Found by** a tester, a model, on real processes, and by the analysis of its other finds.

**Symptom.** Beyond `--max-clock-skew`, jobs and invoices stop until the clock is corrected.

| Fault | Cause |
| --- | --- |
| The store steps back, or all hosts step | A correction has the same readings. A vote was built for both, and [ran jobs early](../fixed/time/hosts-outvote-corrected-store.md) |
| The store steps ahead, alone or with the holder | A correction has the same readings. A vote was built, and [stored early times](../fixed/time/slow-hosts-outvote-corrected-store.md) |

So no rule on these readings keeps both the jobs and the guarantee for one right clock.

**Tests.** The expected failures of `ClockVoteScenarioTest`.
