# A quick deploy of four replicas at the next scale's density failed writes

One run on 32 cores, with change history. It has no profile, no logs and no test.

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
twice what [the sizing guide](../../../docs/sizing.md) allows for its heap. That should cost GETs and refusals, and not fill the heap. My guess is that it did, and that collections then took the cores.
Without those ids, a single drain at this density took 5.4 s, with a p99 of 127 ms for the moved keys.

Next steps: restart one replica at a time (`--fault-duration 30s`), or use 16 replicas; and compare `memory_reserved_bytes` with a heap dump.
