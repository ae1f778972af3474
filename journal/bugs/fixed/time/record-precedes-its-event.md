# A listing omitted events that were saved while a clock was far behind

**Found by** the seeds 113002420 and 113019372, at fbc577c2.

**Symptom.** The events of an invoice summed to less than its lines, so their listing was refused. A listing or usage windows with `from`, which have no such check, would have omitted them silently.

**Cause.** The store's clock was 36 and 15 days behind. A holder admits a timestamp by the later of its two clocks, but dates the change record by the earlier one. A scan starts two hours before `from`, and so began after those records.

**Wrong guess.** The failures came from the workload of restores, and were attributed to restores. Neither key had one.

**Fix.** A record's causal time is at least the timestamp of its request id, less the hour by which that may be ahead. With clocks that agree, the bound has no effect.

| Rejected | Why |
| --- | --- |
| Date records by the later clock | One clock that is ahead would move the causal time of the cluster for good. The bound does so only if a caller's timestamp is as far ahead |
| Refuse such events | Events would stop while one clock is an hour behind |
| Scan from the first record | A listing of one day would read 35 |

**Test.** `PastReadScenarioTest.recordFollowsTimestampOfItsRequestWhileStoreClockIsBehind`.
