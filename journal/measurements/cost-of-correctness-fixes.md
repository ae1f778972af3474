# What the correctness fixes cost the write path

0ae465f and 62ed05d ran alternately, three times each, on a 32-core AMD EPYC:

```sh
./orgledger bench --seed 1 --latency none --replica-cpus 0-7 --store-cpus 0-7 --generator-cpus 8-15 \
  --threads 8 --saturate 8000 --duration 20s
```

| Figure | 0ae465f | 62ed05d |
| --- | --- | --- |
| Single-event writes, thousand/s | 124, 149, 60 | 137, 111, 80 |
| Replica CPU per write, µs | 59, 49, 113 | 52, 66, 89 |
| Write p99, ms | 182, 142, 399 | 142, 219, 295 |
| `unavailable` answers, all retried, thousand | 6, 2, 7 | 8, 8, 25 |
| Page puts | 72, 98, 27 | 177, 130, 86 |
| Dollars per million writes | 0.016, 0.016, 0.018 | 0.016, 0.020, 0.021 |

The host took CPU time from the third pair. The ranges of throughput overlap, so this shows no cost, but cannot exclude one of 25%.
Every run had exact totals. The store has no latency here, so the two further round trips of a write above 64 KB are not measured.

The same command, four times each, for the later commit 2e77eb2:

| Figure | 0ae465f | 2e77eb2 |
| --- | --- | --- |
| Single-event writes, thousand/s | 82, 79, 88, 94 | 76, 91, 89, 90 |
| Replica CPU per write, µs | 82, 87, 80, 77 | 88, 77, 80, 79 |
| Write p99, ms | 281, 334, 289, 254 | 344, 266, 279, 255 |
| `unavailable` answers, thousand | 4, 9, 6, 20 | 10, 6, 14, 18 |
| Dollars per million writes | 0.017, 0.018, 0.018, 0.019 | 0.019, 0.021, 0.021, 0.022 |

And for ddbdb53, on a host that became less busy with each pair:

| Figure | 0ae465f | ddbdb53 |
| --- | --- | --- |
| Single-event writes, thousand/s | 75, 95, 100, 157 | 79, 95, 128, 132 |
| Replica CPU per write, µs | 89, 74, 73, 47 | 88, 74, 57, 56 |
| Write p99, ms | 416, 272, 243, 142 | 356, 224, 162, 176 |
| `unavailable` answers, thousand | 9, 2, 6, 1 | 13, 16, 7, 2 |
| Dollars per million writes | 0.018, 0.018, 0.018, 0.014 | 0.022, 0.019, 0.019, 0.019 |

The ranges overlap. In the only pair that did not wait for the host, throughput was 16% lower.
