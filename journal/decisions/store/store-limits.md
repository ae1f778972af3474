# Commits under S3's limits

## Problem

Commits bypassed the concurrency limit, retried after 5 ms and kept hedging. With puts limited to 20 a second, three replicas made 64 to 75 attempts a second.
On a link with half of the usual bandwidth they collapsed. Every earlier figure was for plain HTTP, with connections that stayed open.

## Throttling

The simulator ran three replicas at 375 writes/s each for 60 s, with seed 1. Each cell has the put attempts a second, and the p50 and p99 in ms.
The two later columns also have no hedges while over 5% of the puts are throttled.

| Store | Before | Interval of 1 s times the throttled share | 600 ms times the share (chosen) |
| --- | --- | --- | --- |
| No limit | 69; 67; 138 | The same | The same |
| 40 puts/s | 88; 122; 887 | 44; 90; 237 | 47; 90; 274 |
| 20 puts/s | 64; 353; 3,360 | 26; 153; 676 | 32; 166; 639 |
| 8 puts/s | 46; 836; 4,505 | 35; 614; 6,180 | 35; 555; 7,671 |
| 20 replicas on a twentieth of a partition, for 30 s | 512; 212; 1,945 | 227; 125; 447 | 256; 129; 428 |
| 10% of all requests get 503 at random | 78; 70; 148 | 42; 95; 219 | 57; 79; 180 |
| 30% at random | 86; 81; 222 | 27; 175; 449 | 35; 136; 328 |

One replica cannot tell random 503s from a rate limit, so the last two rows pay for the others. An interval that grows until the throttling ends
would reach its maximum there, and was not built. The maximum of 300 ms keeps monitors from sealing the log. Below one put in that time for each
replica, as at 8 puts/s, the tail is worse than before.

The row of 20 replicas is the reference fleet on one partition, scaled down. Its p99 is three times the unlimited one, so that fleet needs at least three shards.

## A saturated link

The model queues all put bodies in order, and keeps those that have timed out, which is harsher than TCP. The same replicas send 1.3 MB/s when they can.

| Link | Before | Congested if the p90 of puts exceeds 200 ms | Also if their recent mean exceeds 100 ms (chosen) |
| --- | --- | --- | --- |
| 1 MB/s: p50; p99 in ms | 796; 2,096 | 247; 1,734 | 196; 1,232 |
| 700 KB/s | 40% of the writes fail | Not run | 234; 1,258 |
| 500 KB/s | 61% fail | 61% fail | 413; 2,809 |

While congested, a replica sends no immediate hedge and resends a put only after twice the recent mean, its spills absorb no runs, and it merges runs as seldom as young ones. These were measured
only together. The quantile alone was a wrong guess: it needs 13 puts to rise, and by then every put had timed out. A longer interval is not needed, since
only one root put is in flight.

The table's last column and the real runs below waited four times as long before that resend. A replica whose CPU is busy also counts as congested, and a straggler then stopped
its commits for 0.8 s. With the shorter wait the three rows are 199; 1,235, 244; 1,330 and 469; 2,387.

Three real replicas at 1,000 writes/s for 30 s, one run each on a busy machine:

| Emulator | Before: puts/s; p50; p99 | After |
| --- | --- | --- |
| 20 writes/s | 69; 436; 2,736 | 31; 159; 909 |
| 700 KB/s | 20; 782; 1,851 | 29; 195; 913 |

## TLS

S3 closes idle connections after 5 s, so a failover opens new ones. CPU time of one client process with only the C1 compiler, as on one core:

| | Plain HTTP | The JDK's TLS | BoringSSL (chosen) |
| --- | --- | --- | --- |
| 128 GETs on new connections, three bursts, ms | 170; 110; 100 | 960; 600; 610 | 430; 280; 150 |
| For each MiB read, ms | 2.0 | 41 | 2.8 |
| Opening the bucket, ms | 740 | 1,150 | 1,040 |

Keeping 128 connections warm would by calculation take 32 requests a second from every replica, and was not built.

## Stragglers

They needed no change, since hedges already cover the puts that writes wait for. `simulate --deploy 32 --restarts 5 --restart-interval 12s --faults crash,crash`
has no TLS, and gave these p99s in ms with seed 1:

| | Steady | Handoff | Bracketed | First second after each crash |
| --- | --- | --- | --- | --- |
| Without limits | 139 | 161 | 162 | 347; 322 |
| `--s3-limits` | 139 | 161 | 165 | 370; 368 |

## All limits together

Six real replicas at 2,250 writes/s ran with and without `bench --s3-limits` at the same time, on a machine with a load average of 33 to 64 on 32 cores:

| p99, ms | Without | With |
| --- | --- | --- |
| Before the fault | 134; 139; 128; 132 | 135; 142; 138; 142 |
| Handoff | 434 | 369 |
| First second after a kill | 375; 514; 387 | 541; 426; 688 |

The kill misses the target of 1.15 times in two of three pairs. The handshakes of the takeovers' new connections are the likely cause, but no profile was taken.
Before the shorter wait for a resend, the ratios were 1.21 for a handoff, and 1.63 and 1.03 for a kill. At a load average near 100 they were 1.09, 0.86 and 1.69 for a kill.

## With the commit stream

[Its congestion control](../commit/stream-congestion.md) changed the figures for throttling and a saturated link. `simulate --seed 31 --deploy 16 --restarts 4 --faults crash,pause,crash,third`, p99 in ms:

| | Steady | Deploy | Handoff | Bracketed | Each crash | Pause | A third | Slowest write of the deploy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Without limits | 110 | 106 | 111 | 120 | 222; 247 | 1,400 | 1,244 | 173 |
| `--s3-limits` | 97 | 108 | 110 | 117 | 221; 239 | 1,370 | 1,260 | 267 |

Four real replicas, two emulators and the generator shared four cores of a busy machine. Runs of `failover.sh kill` alternated, two at 1,200 writes/s and then two at 500:

| p99, ms | Without | With `--s3-limits` |
| --- | --- | --- |
| Before the fault | 103; 98; 103; 90 | 103; 89; 97; 101 |
| First second after the kill | 819; 1,188; 487; 610 | 1,442; 1,036; 893; 635 |

The kill still misses 1.15 times in two of four pairs. Only the real runs have TLS, so the handshakes of both sides remain the likely cause, and there is still no profile.
Netty's defaults already enable the resumption of sessions. Not tried: connections that are opened ahead without a request, which costs CPU but no money, and handshakes in the warm-up.
