# A quick deploy of four replicas at the next scale's density failed writes

One run on 32 cores, with change history. Its figures depend on the speed of a cold JVM. The expected failure `SaturatedFleetTest.savesWritesInTimeWhileRestartsOverlap` has the same overlap of four replicas' drains, with fewer keys and without a day's ids.

```sh
orgledger bench --replicas 4 --replica-heap 1g --shards 3 --keys 50000 --key-size-scale 0.001 --request-ids 17280 \
  --interface client --distribution uniform --rate 10000 --replica-cpus 20-21:22-23:24-25:26-27 --store-cpus 28-31 --generator-cpus 28-31 \
  --warm-up 20s --scenario rolling-restart --fault-after 15s --fault-duration 8s --duration 255s
```

| Figure | Value |
| --- | --- |
| Write p99 before the deploy; in its first second | 79 ms; 110 ms |
| Restarts; median drain | 22; 18.9 s, which is about its timeout |
| Peak heap after a collection | 1,022 MB |
| Writes without an answer after 60 s | 117,628 of 2.5 million |
| Handoff p99 | 60 s |
| Wrong totals; seals | None |

A drain takes longer than the 8 s between restarts, so two of the four replicas were away at a time. Each of the others then had 25,000 keys with a day's request ids and 5,000 writes/s,
twice what [the sizing guide](../../../docs/sizing.md) allows for its heap.
Without those ids, a single drain at this density took 5.4 s, with a p99 of 127 ms for the moved keys.

## At a quarter of the size

`--replica-heap 256m --keys 12500 --rate 4000 --fault-duration 4s`, with `-XX:ActiveProcessorCount=2` and one core for each replica, fails in the same way. One run each, on a shared machine.

| Options | Failed writes | Full collections | Heap after them, MB |
| --- | --- | --- | --- |
| The launcher's | 277 | 17 | 100 to 135 |
| A young generation of 5 to 15% | 5,039 | 5 | At most 131 |
| One of at least 10%, and fewer, larger mixed collections | 865 | 5 | At most 133 |

**The first guess, a gap in the accounting, was wrong.** In 40 histograms at 2,500 writes/s the live heap was at most 145 MB, with a budget of 168 MB. The largest had 89 MB of cache, 32 MB of states and 0.5 MB of reservations.
The rest of a full heap is garbage. Loading and narrowing filters was 37% of all allocation, and G1 promoted it faster than it marked. [Fewer steps of narrowing](../../decisions/state/filter-memory.md#garbage-from-narrowing) reduce that, but this case was not repeated with them.

**Collections do not cause the timeouts.** Pauses took 3.4% of the time, and fewer full collections did not help. The slowest writes spent 80% of their time waiting for their key.
The optimizing compiler had 45% of the CPU samples, and a new replica also forwarded or refused thousands of retries a second. It therefore took over about 100 keys a second, of more than 3,000, and its takeover queue reached 16 s. The next drain began before that queue was empty.

A deploy that waits for each join avoids this. A fix needs cheaper takeovers in a cold JVM, or a replica that refuses retries for its backlog before it decodes them.

**Delaying a drain while takeovers are queued** was rejected on paper. [The yield rule](../../decisions/ownership/yielding.md) can refuse a voluntary move, but a drain follows SIGTERM, and the median one already took its whole timeout.
A later start would turn its handoffs into a failover onto the same queues. The case was not repeated with [send windows](../../decisions/http/send-windows.md), which keep retries at their senders.
