# One memory budget

## Problem

Each queue and cache had its own fraction of the heap. The fractions summed to more than the heap, results and pinned pages were
hardly counted, and a full bound refused every key. `HeapMonitor` shrank the caches only after a full collection.

All runs below had three replicas with 512 MB and two visible cores each, `s3-standard`, and floods of 10 s. Beside each flood, about 170 small
HTTP writes a second went to 1,500 other keys. The machine had a load average of 30 to 130 on 32 cores, so the latencies are only rough. One run each.

| Flood | Small writes at 725deba | At 8864344 |
| --- | --- | --- |
| 200 concurrent reads of 8 MB, Java client | 1,084 of 1,663 refused; p99 7.4 s | None refused; 0.34 and 0.63 s |
| 300 payments of 1 MB invoices, Java client | 1,444 of 1,715 refused; p99 5.1 s; 108 payments confirmed | None refused; 0.66 s; all 300 |
| 30 concurrent writes of 8 MB, Java client | All three replicas exit | None refused; 0.41 and 0.57 s |
| 200 concurrent writes of 300 KB, HTTP | | None refused; 0.24 s |
| 300 concurrent reads of 1 MB, HTTP | | None refused; 1.2 s |

An embedded fourth replica with 512 MB also survived the first two floods through its own API. No process had more than 840 MB resident.

## Design

- **Priority by size.** A reservation must leave 256 times its size free, up to 30% of the work limit. Fixed ceilings for each priority were the first draft: a
  flood of large requests would then have stopped all cold keys and jobs.
- **Shares by what is free.** An account, and a key, may hold a multiple of the free memory. Fixed shares would be idle most of the time, and must sum to the limit.
- **Writes prepay.** A checkpoint or spill that waited for memory would wait for the writes that only it can free. A write that makes a checkpoint due therefore
  reserves three times its size before it is applied. Its size is known only after the command has run, so a refusal wastes that run.
- **Pages are counted from a load to the end of its callback**, once for all who share them. No caller has to release them. Counting them for each request
  would let 1,000 writes that wait for one filter evict the cache.
- **A forwarder reserves each frame, and then the result.** A result limit in the forward would save the transfer of a refused result, but cost every large one a second round trip.
- **Arrays count with their G1 regions.** A value just over 1 MB takes 2 MB.

These went in together, and their separate gains were not measured. With both builds running at once on the same six cores, a write by the
Java client took 7.85 us of replica CPU before and 7.88 us after.

## Failures and wrong guesses

- **Waiting loads could deadlock.** The requests and timers that wait for pages hold memory themselves. One load of each account now always runs.
- **An item above the limit runs alone, which refused small requests.** A random simulation with 1 MB values and an 8 MB budget found it. Small requests now have a guaranteed part.
- **A refused write was quarantined**, since its exception looked like a failure to apply it. Only the run with real processes showed that; a scenario now covers it.
- **A refused resend made a saved write `unknown`.** The call now waits for the next resend, and a saved write's result ranks ahead of new large work.
- **Counting bytes was not enough.** After a kill under writes of 300 KB to 8 MB, a survivor exited in one of two runs with only 288 MB live. G1 does not move
  large arrays, so fragmentation is the likely cause; the failed allocation was not captured. Large values may now fill only an eighth of the cache. Takeovers, which
  copied a key's logged writes three times without a reservation, now wait for one, and a head that carries over 1 MB is checkpointed at once.

## Open

- What a command allocates during its run is not reserved; one runs at a time, in the three eighths outside the budget.
- A head, and a sealed log's records, are reserved only after they are read. The log's limit bounds them.
- Spills, merges and page writes of small writes are counted as they are encoded, and never wait.
- A replica that spends its time in full collections no longer stops itself.
