# A clock jump at the first upgraded start dropped live request ids

Found by the erasure tester, a model.

**Symptom.** 0ae465f saved a transaction that adds 1. The first replica of this release ran for 10 s while its clock and the store's were 48 hours ahead.
After their correction, a retry under a minute after the first answer made the counter 2. On a store without `Date`, the replica's clock sufficed.

**Cause.** `ClusterClock.pollObject` created the object `clock` from the jumped clocks, and its time counted at once. A checkpoint then dropped a run without events,
and [the removal of expired results](../state/expired-results-kept.md) rewrote one with events. The same held after an import into a new cluster, and after a deletion of the object.

**Fix.** The initial time is a step like any other: each of the object's two times is provisional for its first period. At the period's end it moves to the lowest offset of the store's clock,
so a wrong time that was corrected is never confirmed.

- While the time for 35 days is provisional, no timestamp expires.
- While the time for 24 hours is provisional, it counts only as far as the key shows (`Layout.getConfirmedTime`). That is `confirmed_seconds`; a head of 0ae465f shows nothing.
  The ages of format 1 are monotonic, so they count in full.
- A request whose id has expired only by the provisional time may be a retry or a [reuse](provisional-time-revives-ids.md). It gets `unavailable`, which is right with and without a jump.

These options were rejected on paper:

| Option | Why not |
| --- | --- |
| Confirm no time at all for 24 hours, the tester's idea | After every upgrade, each write would search up to 35 days of filters. Later adopted for heads of 0ae465f, see below |
| Defer only deletions, and let lookups follow the clocks | A retry during the jump is applied twice |
| Take the time from the key's last flush | 0ae465f stamps a flush with the later clock. In a rolling upgrade beside a store that is ahead, that is the jumped time |
| Keep taking it from new events | A client on a host that has jumped would confirm the jump |
| Only in a cluster that exists already | A restore fills a new cluster before its first replica starts |

**Cost.** Once for each cluster: the bucket has up to 70 days of event ids, lookups need up to 24 more hours of filters on the first day, and an idle key gets up to two more checkpoints.
Expired results within a day of a key's latest event stay for 24 more hours. Erasures that have a mark do not wait, and ids do not count toward a key's size limit. The object has one more field; 0ae465f does not read it.

**Second fix.** The first one took a head's latest event timestamp, minus an hour, as a time that had passed. An event that was dated in the jump then confirmed the jump for its key.
No timestamp counts any more (`ProvisionalClockTest.keepsIdIfEarlierReleaseAcceptedEventDatedInTheStep`). For the first 24 hours after an upgrade from 0ae465f, a write therefore searches all of its key's filters; that cost was not measured.

The provisional time itself was to be deleted with the support of 0ae465f, and stays. A restore and a deletion of the object create it too, so refusing old replicas does not remove the case.
Without it, ids either expire in such a jump, or the reuse of an expired id gets the old answer and is not applied. `unavailable` is right in both.
Released data needs it in two ways. A bucket of 0.1.0 or 0ae465f, and every restore, has live ids but no `clock`, so its first time has no earlier reading to check it against.
And 0.2.0 stores `provisional` in each `clock` that is under 35 days old, and obeys it in a rolling upgrade; a replica that ignored the flag would drop ids by a time that was never confirmed.

**Tests.** `ProvisionalClockTest`, `ClusterClockTest.keepsIdIfClockObjectIsCreatedDuringStep`. Three cases of `ClusterClockTest` and `Scenario.skipTime` relied on a new object counting at once, and now use a confirmed one.
Another developer, a model, reviewed that. Four more cases of `ClusterClockTest` and one of `ClockStepScenarioTest` had come to run only with a provisional time, which hides the rule for steps. They now confirm it first.
