# Stage timing

## Problem

The run on 400 machines had a steady p99 of 340 ms, and nothing showed where those writes had waited. The counters gave mean forward times, and separate percentiles of separate stages do not describe the same writes.
Counters were scraped twice, so they had no seconds, and nothing of a killed replica. The archive of all machines' files exceeded the size that could be copied.

## Decision

A timed write is always in exactly one `WriteStage`, so its stages add up to its latency at the entry replica. The holder returns its stages with the answer to a forward, and the stream writer returns each batch's slot wait and put time with its confirmation.
Only durations travel, so no clocks have to agree. The price is that the two directions of a round trip are one stage.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which writes are timed | All of the first 512 in an engine's second, then every second one for 512 samples, and so on, each with its weight. The main job is timed almost completely, and a million writes a second give 5,600 samples | A fixed 1 in 64 leaves about 50 of a deploy's 3,000 blocked writes. Timing all adds about 35 bytes and an array to every forward at saturation |
| Metrics | Sums of stages in four classes of total latency | A histogram for each stage, whose tails are those of different writes |
| Detail for one second | `--timing-log`: each second's slowest write, the next, one of the next two, one of the next four and so on, with weights. Writes that waited for their key are a separate sample | Scrapes lose killed replicas. A latency threshold logs nothing in a fast fleet and everything in a slow one. Sums in buckets name no key or replica |
| Phases | The store's audit trail has the time of every move | The replicas' counters have whole seconds |

## Cost

Three replicas on 8 cores with batches of 100 and `--latency none`, in alternation, gave 177,943, 120,380 and 242,071 writes a second before the change, and 97,606, 161,629 and 150,019 with it and the timing log.
The median fell by 16%, but the host withheld the cores for 6, 68 and 4 s of the old runs and for 51, 44 and 26 s of the new ones, so these runs do not decide it.
In a flight recording of two saturated replicas on a shared machine, at 13,000 writes a second each, the timing had 20 of 1,100 execution samples (1.8%), and the optional log 15 (1.4%). About a fifth of the writes are timed at that rate, and 2% at 300,000.

## What the first runs showed

- A stream writer without writes of its own reads its root before a segment put every 500 ms (`ReadBarrier.runWhenRecentlyOpen`), which adds a GET to that put. A test that expected a constant put time found it.
- Writes in flight at a kill were sent in the second before it, and were first counted in the preceding period.

## Limits

The stages start when the request is submitted to the replica. A socket that a stalled entry replica has not read, and the Java client's own wait for a dead holder, appear only as the difference to the generator's latency.
Reads and refused writes are not timed.
