# The choice of a stream writer

## Problem

Holders asked the members in one rendezvous order, and searched again after 30 to 90 s. In the simulator 16 replicas at 6,000 writes/s kept two streams after
their start (100 puts/s, where one stream needs 50), and a group stayed split after its load had fallen. Every change of writer detached first and waited for a backoff, so
it cost each holder about 7 root commits. A restarted member with a better rank took the group back with a cold JVM. A writer held its own log, so its crash needed a slot scan.
A joiner attached only after its first keys had brought it 10 writes a second.

## Options

| Option | Why not |
| --- | --- |
| Keep the order, and ask the preceding members every few seconds | Each restart leaves a hole that starts a chain of moves, and a restarted member still takes its group back. It remains for feature level 2, since 0.2.0 chooses that way |
| The first member keeps a table and assigns holders | Its failure needs a second mechanism, exactly when a group needs a writer |
| Derive the writers from the view and one estimate of the load | Holders disagree near each threshold |
| The least loaded stream dissolves | Two streams of equal load each see the other as larger, and their holders swap |
| **Writers announce their load; the oldest streams that suffice are retained** | Chosen |

Each writer sends its status to every member once a second, or every 2 s with 400 members: 200 messages a second at most, beside the 2,000 of its group.
A merge only asks writers that already have a group, so it can never open a stream, and the limits for merging, granting and shedding are 1, 1.25 and 1.5 times the target.

A move gets its grant first. One root then replaces the attachment, and the old writer's confirmations still count, as `stream.pml` always allowed. Rules 13 and 15 leave a gap of one root put and one
GET. Closing it would need a root that names two attachments.

## Results

Simulated, 16 replicas at 6,000 writes/s with a quarter of the reference CPU costs, one seed. The p99 is that of the other replicas' keys in the first second.

| Event | p99 before, ms | After | Root commits in 3 s before | After | Cause of the gain |
| --- | ---: | ---: | ---: | ---: | --- |
| The writer is killed | 175 | 145 | 130 | 51 | A reset connection ends the attachment, and the search starts at once |
| It drains | 174 | 106 | 120 | 35 | It serves until its holders have moved |
| It pauses | 183 | 183 | 252 | 263 | |
| It loses its peers | 183 | 183 | 268 | 272 | |

An undisturbed fleet commits 24 roots in that time. After a fall from 15,000 to 3,200 writes/s two streams merged within 2 s, and after the rise they split within 2 s.

### With [shorter slots](slot-timing.md) and [the rules for a busy writer](busy-writer.md)

The other replicas' p99 in the first second, simulated with 16 replicas at 15,000 writes/s in two streams, three seeds: 125 to 131 ms after a kill of a writer, 79 to 85 after a drain, 181 to 192 after a pause, and 167 to 177 after a partition.
**Real processes miss the target of 250 ms after a kill:** 293 and 373 ms in one run each, on a machine whose host stole CPU time. In the first, a kill of another replica gave 166 ms, so the survivors' recovery work is a part of it. It has no profile yet.

| Simulated fleet | Streams | Time to settle |
| --- | --- | --- |
| 3 replicas at 15,600, 900, 27,000 and 8,100 writes/s | 2, 1, 3, 1 | Under 3 s each |
| 100 reference machines at 37,500, 3,700 and 37,500 writes/s | 5, 3, 5 | 3 to 4 s |
| 400 reference machines at 150,000 writes/s | 18, with 890 puts/s | 12 s, in which groups leave slow writers: p99 up to 164 ms, and then 101 ms |

## Deploys

With a restart every 4 s, restarted members stay joining, and after one pass none was joined. Only joined members could write a stream, so the fleet ended on roots. Joining members now may, after the joined ones.
Twenty simulated restarts of 16 replicas then cause no fallback, 9 root commits a second as without a deploy, and a p99 of 78 to 80 ms.

Real processes reach 75 to 89 ms for the first seven restarts, and **miss the target later**, with 130 to 240 ms. Their p50 rises too, as requests take more hops through young JVMs.
In a traced deploy of four replicas on four cores, the commit path had a p99 of 103 ms and the clients 195 ms. I had suspected the collector, but the young pauses of a restarted replica took 20 to 40 ms every 7 s, too rarely for a p99.
The single writes of over a second that the simulator shows [wait outside the commit path](../../bugs/fixed/ownership/write-waits-at-target.md).

Open: a new stream opens on the first joined member in rendezvous order. Late in a deploy that one has twice its share of keys and drains soon, and its core can saturate for the 3 s until its holders move on.
A member that restarted a minute ago would be the best writer.

## The gap of a move

In a traced deploy of real processes, the drain of a writer delayed the commits of its group by up to 150 ms. A write waits for the rest of the root that replaces the attachment, and for the next root.
With the history, a root at 1,000 writes/s has up to 700 KB, which doubles its put.

Simulated, 6 replicas at 1,300 writes/s each, six seeds: the p99 of the other replicas' keys in the first second of the writer's drain, in ms.

| Option | Range | Mean |
| --- | --- | ---: |
| Before | 97 to 135 | 114 |
| The holder spills and archives first, and handles the grant afterwards | 99 to 124 | 107 |
| The roots of the move are not paced, and are hedged at once | 83 to 107 | 95 |
| **Both** | 78 to 99 | 85 |

For the protocol, the postponed grant is a delayed message, so no rule changes. A move costs a holder about six more puts. A root that names two attachments would close the gap, but needs a seal that fences both, and was not built.
