# A promotion infers no loss, and verifies its result

[The manual](../../../docs/standby.md#promote) has the behavior. This entry changes the promotion of [standby](standby.md).

## Problem

Independent testers, all models, lost acknowledged writes or both clusters in fourteen ways. They had three causes.

| Cause | Examples |
| --- | --- |
| A timeout decided that the primary was lost | A pause of `promote`, a 403, an outdated endpoint, a slow store |
| `lossless` meant that the last step had been reached | An interrupted import, a deleted manifest, a damaged page |
| The fence came first, and nothing could undo it | One damaged history file left neither cluster serving |

## Decision

1. **Only `--primary-lost` gives up writes.** A timeout fails the command. It counts probes and reads no clock, so a pause does not even fail it.
2. **Before the fence**, both stores must accept puts, and the promotion reads the standby's pages, the primary's keys and logs, the unshipped history and the inbox. A failure leaves the primary serving.
3. **After the fence**, each key's version in the primary, from its head and log, is compared with the standby's head. A key that is behind is copied. This does not depend on the history, so it replaced the search for head writes.
4. **No failure after the fence is final.** `--allow-incomplete` finishes without a key's unreadable writes, and `--discard-history` without the history: it empties the archive, and lets the comparison copy every changed key.
5. **Each cluster records what decides whether it may run.** A detachment marks the standby by a CAS that excludes its promotion. A replica that finds a promoted standby stores the successor before it exits. Readers refuse a cluster that has one.

| Option | Why not |
| --- | --- |
| Count failed probes, and still continue without the primary | A 403 and a lost region cannot be told apart in general |
| Compare keys only before the fence, which costs no downtime | It cannot verify the keys that are being written, which are those at risk |
| Compare the two listings of heads | It misses an import over a vacant key, and any lost record |
| A copy request before an imported head, kept until the head exists | It fixes one cause. It would also cover an interrupted import in a lossy promotion, which has confirmed nothing. Not built |
| Remove the fence after a failure | Its replicas have exited, and a second process may be about to promote |
| Ship a deleted inbox again, or discard only one partition's history | More states for a fault that needs a deletion from outside. A feed that lacks one partition would look complete |
| Let a lossy frozen cut become lossless when the primary returns | Another process may already have closed an inbox. The command fails instead, and the fenced primary can be exported |
| Wait before the fence until the cut is current | The closed time stands still when the primary's replicas have crashed. The check follows each log's interval objects up to its root instead |

## Cost

A promotion with the primary reads every head twice in each store, once of them while neither cluster serves. It also reads all pages of the standby, before the fence unless it repeats an interrupted promotion.
It lists `logs/` before and after the fence, for [logs without a member object](../../bugs/fixed/operations/deleted-member-escapes-fence.md).
A promotion with `--primary-lost` reads the inbox twice, and no longer waits 10 s.

One run of `benchmarks/promotion.py reachable --seconds 15` (200 keys, 80 ms between the regions, three cores of a busy machine) was promoted after 20.2 s and served after 24.5 s, and lost none of 26,650 events.
The primary served for the first 13 s of those. The earlier entry has 9.7 s and 14.5 s, from another day. The cost with many keys is not measured.

## What failed

- The simulator first required that the comparison copies nothing. Seeds 6 and 12 failed: the fence had interrupted an import. The check now covers the keys of the workload, so the comparison hides no mutant of the replication.
- Seed 8 never finished its first copy. A window that waited for the cut held memory that the shipper needed. They have separate budgets now.
- In seed 34 the check before the fence followed a primary that wrote faster than it shipped. It now stops at the time of its first listing.

## Open

- Of the seeds 17 to 116 of `StandbySimulation`, 34 and 69 miss the limit of 5 minutes. Their traces show steady progress: one partition has many large records, which appear to be copied one at a time.
- The comparison checks versions and checksums, not contents. `--primary-lost` reads no pages.
- The check before the fence does not read the primary's pages. With `--partition`, one process can fence while another still checks its inbox.
