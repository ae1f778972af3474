# The load generator

It has to offer 1,000,000 writes/s from 8 cores, hold thousands of connections, run on several machines, and
still check every total.

## Cost

Each thread has its own Netty event loop, connections and histograms. Requests are built as text, and results are read
with a streaming parser. The only shared state is 64 bytes per key. Against a server that returns constant results,
with 4 threads and 80,000 Zipf keys on a shared machine (load average above 20), one run each:

| Interface | Offered and acknowledged | CPU per write | Latency p99 |
| --- | --- | --- | --- |
| HTTP batches of 100 | 1,000,000/s | 2.4 us | 11 ms |
| One event per request | 50,000/s | 37 us | 10 ms |

That met the need, so no other HTTP client was built. Single events at 110,000/s need more than 4 generator cores.

## Choices made by reasoning

- **Processes split the keys, not the rate.** If all wrote to all keys, none would know a key's previous round or
  latest version, so handoffs and stale reads would go unseen. Each process draws the whole workload and discards
  the keys of the others, which keeps the distribution exact.
- **A new meter per run** makes a preloaded store reusable without reading the old totals first.
- **Health checks, not a short request timeout.** A paused replica also holds the requests that entered through it,
  so the generator's reaction is part of the failover figure. A one-second timeout on each request would multiply the
  load in an overload. The generator instead drops a replica that sends nothing at all for a second.
- **Two handoff figures.** Clients see a round change only in the next answer. On a key with one write in 13 s that
  is mostly an ordinary write, so a second figure counts only changes bracketed by answers. On the baseline it was
  higher in every run: p99 905 against 791 ms after a kill, and 1,221 against 1,163 ms around a pause.

## Wrong guesses

- Requests per moved key, as the total above the steady rate, came out at -0.06 and -0.9 PUT on the baseline, where
  the steady puts are many and fall during a fault. The report now also gives the figure by directory.
- Preloading on one event loop took more than 10 s for 564 MB. With eight it takes 14 s for 940 MB on the shared
  machine, JVM start included, and 58 CPU-seconds. That is still slow, and large data sets need several machines.
- Polling the emulators' totals once a second assigned each difference to the second in which the poll was due. With 54 emulators
  and a saturated generator the polls fell behind, and the cost covered an unknown period. The emulators now count per second
  themselves, and the report warns about seconds that it lacks.
