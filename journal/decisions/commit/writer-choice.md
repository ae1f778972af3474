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
