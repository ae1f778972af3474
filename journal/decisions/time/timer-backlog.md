# Pacing a job that is due on every key

## Problem

With a job due on all 80,000 keys, write p99 was 309 to 440 ms on a shared machine, against a target of 300. The jobs
finished in under 5 s of the 60 s allowed.

A profile of a one-core replica during the burst had no hot spot. Firing took 15% of the samples, encoding runs 10%, and
signing puts 12%, mostly in SHA-256. The cost is the 2,000 firings a second themselves, five times the live load, with the
log traffic that follows. That is why an earlier time limit per turn gained nothing (breadth.md).

## Options

| Option | Why not |
| --- | --- |
| A lower fixed rate | 500 jobs a second on each replica must stay within 1 s, and a crash needs 5 s |
| A rate that follows the protocol thread's lag, as for handoffs | The thread is not late while other processes lose the cores, and a rate without a deadline does not bound lateness |
| A rate of backlog divided by 20 s for all timers | Any steady rate above the minimum builds up 20 s of lateness |

These were rejected by argument. The choice is two queues. Up to 128 due keys fire at the old rate, so steady jobs and
the keys of a crash, which arrive with their takeovers, are as prompt as before. The excess goes to a backlog of 3
firings per 10 ms turn, or what it takes to finish in 30 s. A job that is due later does not wait behind it.

## Measurements

Before and after ran alternately. Times are milliseconds.

| Case | Figure | Before | After |
| --- | --- | --- | --- |
| All at once, 16 replicas, a machine with no other job | Write p99 during the jobs | 240, 162, 160 | 140, 142, 142 |
| | Write p99 of the whole 22 s | 175, 144, 145 | 139, 142, 141 |
| | Lateness p99 | 3,551, 2,896, 2,984 | 16,957, 17,089, 17,007 |
| All at once, 3 one-core replicas, shared machine | Write p99 during the jobs | 201, 232, 197 | 152, 157, 153 |
| | Lateness p99 | 3,183, 3,084, 3,361 | 16,974, 17,678, 17,236 |
| 8,000 jobs a second and a crash, 16 replicas, no other job | Lateness p99 of the moved keys | 603, 476, 599 | 581, 539, 560 |
| | Lateness p99 of all keys | 111, 25, 50 | 41, 32, 39 |

The old code met the target on the quiet machine, so most of the reported miss came from the shared cores. The worst of
its three runs was also the one that waited longest for the host's CPUs. The period "during the jobs" is now five times
as long, which by itself lowers a percentile; the row for the whole run is free of that.

Keys that each have many missed runs, as after a long stop of the fleet, can still fire 2,000 times a second.

## Invoices with usage

Those jobs billed no usage. One with 20 meters loads about two pages, and most of its work ran in the callback of that load, outside any
limit. `benchmarks/failover.sh month-end`, three unpinned replicas sized for two cores each, on a busy machine whose load average is in brackets. The noise
is larger than most differences, so only the alternating runs of the second and third row are comparable.

| Change | Write p99 during the jobs | Worst of the first seconds | Lateness p99 |
| --- | --- | --- | --- |
| The day index alone | 655 ms (about 50), 258 (38) | 434 in the second run | 25, 18 s |
| A backlog of 2 firings a turn; invoice classes in the class archive; the memory budget | 436 (59), 191 (35) | 749, 313 | 30, 26 s |
| Firings continue inside a turn, which ends after 5 ms | 172 (39), 185 (60) | 173, 214 | 30, 30 s |
| 512 keys before the backlog | 179 (19) | 234 | 27 s |

The last change is for crashes. In `jobs-kill` the moved keys' lateness p99 was 2,265 ms before it (88) and 1,761 ms after (34). In `jobs` it is 11 ms.

With one of the three killed, every invoice was exact, no replica exited and lateness p99 was 31 s, but write p99 was 496 and 360 ms. That misses
200 ms. It includes the writes that wait for their takeover, and the survivors then hold 7,500 keys each. The second run also had 11 full
collections of 165 to 280 ms, with 270 to 330 MB live. Without the launcher's minimum size of the young generation there were 5, and write p99 was 365 ms.

With the JVM options of one core, unpinned, write p99 was 218 ms and lateness p99 31 s (64). A run pinned to three cores that other jobs kept busy
timed out while it scheduled the jobs.

## A kill during the month end

The miss remains. These are the findings from `month-end-kill` at ad593a48, on a machine that other jobs kept saturated.

- **Little of the heap is uncounted.** After the jobs, with the change below, a survivor had 340 MB live, and the budget counted 330 MB: 179 of page cache, 134 of states, and 17 of keys
  and reservations. The states had 456,000 buffered changes, about 60 for each key. With the budget full, G1 ran about five pauses a second, which took 12 to 18% of the time.
- **Jobs do not yield to takeovers.** An overdue key that is taken over enters the queue of 512, ahead of the backlog with the same due time. In the first seconds after the kill, 36 to 39 such
  firings were in flight, and the backlog shrank by 24 keys a second instead of 200. Their pages load at the priority of requests, and no pace of `TimerQueue` follows the CPU load.
- **Failover is not the main share.** In the best run, about 2,500 writes within a second of their key's move took over 200 ms, and at least 3,600 others did.
- **Failover alone can use up the percentile.** 397 writes went to the lost keys in the first second, and 1% of the writes during the jobs is 410.

I guessed that the invoices' pages caused the collections, by staying cached just long enough to be promoted. A change cached a firing's page only at its second load.
The collector's figures are for each survivor, from 6 s before the kill to 24 s after it.

| Run, in order | Machine busy | Write p99 during the jobs | Without handoffs | Lateness p99 | CPU of the pauses | Full collections in the whole run |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 84% | 2,376 ms | | 58 s; 124 jobs had not run | | |
| After | 71% | 1,802 ms | 991 ms | 38 s | 5.5, 5.5 s | 6, with one for a heap histogram |
| Before | 88% | 2,572 ms | 1,671 ms | 52 s; 1,234 jobs had not run | 5.6, 5.0 s | 5 |
| After | 65% | 827 ms | 651 ms | 35 s | 5.7, 6.5 s | 7 |

The latencies follow the machine's load, and the collector's work did not fall, so the change was dropped. One more run of each build timed out while it scheduled the jobs.

Not tried: putting a taken-over key behind the backlog's keys of the same due time, pacing the backlog with `CpuPacer`, packing an idle key's buffered changes, and
decoding a page with fewer copies. `ObjectFormat.decode`, `SortedItems.decode` and `Item.read` each make one.

## One key, and large jobs

| Problem | Cause and change | Before | After |
| --- | --- | --- | --- |
| 20,000 jobs of one key, due together | A key was queued again at a later millisecond than its turn compared with | 83 a second | 240 |
| | The rate in a later run, after the next change. Jobs of one millisecond still pass each other's tombstones | | 495 |
| Catch-up of one job | The limit guards against a clock that is ahead, so runs that are due by the store's clock skip it | 8 a second | 430 |
| | Each search of the queue passed the tombstones of all fired timers, and now starts at the key's due time | | 1,640 |
| 200 keys with 8 webhook jobs of 250 KB | Loads and attempts reserve memory. I expected that to suffice | Out of memory | Out of memory |
| | The log's backlog and pinned pages reserve too | | Delivered in 28 s; 8 of 148 writes to another key refused |
| | A firing leaves three times the backlog's headroom of a request | | Delivered in 53 s; none of 535 refused, in two runs |
