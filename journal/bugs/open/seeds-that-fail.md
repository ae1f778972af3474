# Seeds that have failed

`orgledger simulate --seed N --trace` replays a seed, but only at the commit that found it. No seed below lost a write or applied one twice.
At 1856b533, none of 20,000 fresh seeds from 135000000 failed. At 01cdac0d, none of 7,000 from 752000000 did. At 25fa25c9, one of 10,000 from 763000000 did.

| Seeds | Commit | Cause | State |
| --- | --- | --- | --- |
| 113006256, 113008531, 113008902, 113014688 | fbc577c2 | [A member object was deleted before its log's runs](../fixed/commit/member-deleted-before-runs.md) | Fixed |
| 113002420, 113019372 | fbc577c2 | [A record was days older than its event](../fixed/time/record-precedes-its-event.md) | Fixed |
| 113003301; 124001949 | fbc577c2; 92ef8827 | [An undecided zonal read was reported as corruption](../fixed/commit/undecided-read-names-wrong-buckets.md) | Fixed |
| 113017746 | fbc577c2 | [One 409 ended the probes of an idle shard](../fixed/membership/conflict-ends-idle-probes.md) | Fixed |
| 124003131 | Before 13ab0f92 | [A waiting read delayed the answers of saved writes](../fixed/commit/read-delays-saved-answers.md) | Fixed |
| 124016574 | 6a508090 | [A past read ended early, and gave a wrong answer](../fixed/state/past-read-ends-at-retimed-record.md) | Fixed |
| 113008720 | fbc577c2 | [A listing timed a read out](../fixed/state/long-listing-fails-past-read.md). With that fixed, a read takes over 2 minutes, because [interval objects accumulate](../fixed/state/interval-objects-accumulate.md) | Fixed for a store that lists more names than are created; the seed was not run again |
| 623688055960; 704013628 | f19795e8; 5693a55b | [Each step of an ingest read large sections again](../fixed/state/ingest-rereads-large-sections.md), so an erasure stayed pending | Fixed |
| 1552; 704005810, 704007160 | 67a2808c; 5693a55b | [A replica that had shed its weight stayed unready in an idle fleet](../fixed/ownership/idle-replica-stays-unready.md) | Fixed |
| 730000133 | 5693a55b | [A holder did not recognize its own restored head](../fixed/ownership/restored-checkpoint-looks-foreign.md) | Fixed |
| 730008152 | 5693a55b | [The audit missed an offer between two engines](../fixed/testing/audit-misses-offer-between-engines.md) | Fixed |
| 741002336 | 3774cb8a | [A delayed put of a sealed log's object blocked all later erasures](../fixed/state/delayed-sealed-object-blocks-erasures.md) | Fixed |
| 741006586 | 3774cb8a | [The check of the archive rejected a correct refusal](../fixed/testing/check-rejects-undecidable-start.md) | Fixed in the checker |
| 741009812 | 3774cb8a | One partition got 402 KB of records, and the seed's steps have 467 bytes. Each file takes three requests in a row, and each step of 16 sections reads about 60 earlier ones again. With a longer timeout the erasure completes after 126 s, where the check allows 120 s. With the ingest rule of 5693a55b, in another history, it takes 124 s | Open: the default steps have 8 MB, so the ingest is unchanged |
| 741004764 | 3774cb8a | With a cache of 1 KB, each job of one key took about 27 page reads and a checkpoint, and the check allows 250 ms for each. With a longer timeout, at 01cdac0d, the key saves one to two jobs a second until all are done, and every check passes. It resembles [this limit](tiny-budget-misses-job-deadline.md) | Open: slow only on tiny pages, so the jobs are unchanged |
| `PromotionScenarioTest`, `-DstandbySeed=34` | f2113960 | A standby was far behind, and the promotion exceeded the check's 5 minutes. With a longer timeout it ends after 582 s, and every check passes. The other seeds up to 48 pass | Open: slow, and not traced further |
| 763007913 | 25fa25c9 | [Polls that were 1 s apart missed a late quarantine entry](poll-misses-latest-quarantine-entry.md) | Open |
| 905016664 | 06e63586 | [A sweep deleted a file that the manifest's copy still referenced](../fixed/state/sweep-precedes-manifest-copy.md) | Fixed |
