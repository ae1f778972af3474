# The size of a segment

## Problem

A segment repeats the batches of the three or four puts in flight, and each KB adds 0.15 ms to a put on `s3-standard`. With change records, a stream of 8,000 usage events a second had segments of 77 KB, which is 11 ms of every write.
The history may add 5 ms.

## Options

Bytes for each write, computed from real segments whose batches had 13 writes on average. A log record has 111 bytes, and a packed change record 191.

| Option | Bytes | Verdict |
| --- | ---: | --- |
| Only each batch's change records are compressed | 203 | The first design |
| The writer also compresses each segment | About 140 | The two records of a write share its key, entries, hash and times, which the first compression hides |
| **The holder compresses each batch as a whole** | 137 | Chosen. It replaces one zstd call by another, and shrinks the messages, the writer's memory and sealed roots too |
| The writer compresses the new batches of each slot together | 121 | 1 ms less, for 0.15 ms of the writer's CPU in each slot and messages of 302 bytes for each write. The writer's core already limits a group |

Batches above 32 KB stay as they were, with only their change records compressed. Such a log is near its CPU limit, and its frequent roots would compress the same records again.
A sealed root keeps the batches compressed, so the seal does no more work. Each reader of that root decompresses them.

## Results

Real processes, 16 replicas at 15,000 HTTP writes/s, 20 s of steady load and then 20 restarts, one run each, in ms. The first run had 32 core-seconds of steal and the second 2, so the difference overstates the gain, which is 4 ms by calculation.

| Build | Steady p99 | Write p99 | Bracketed handoff p99 | Slowest |
| --- | ---: | ---: | ---: | ---: |
| [The limit on repeated bytes as a rate](../../bugs/fixed/commit/periods-of-stream-fallbacks.md) | 84 | 98 | 114 | 317 |
| **Also compressed batches** | 81 | 89 | 98 | 214 |
| Trial: also slots of 8 ms during the deploy | 82 | 88 | 98 | 317 |

Slots of 8 ms lowered the p99 of a typical second from 82 to 73 ms. They did not move the whole run's p99, which a few slow seconds decide, and caused 6 fallbacks. They were not kept.
