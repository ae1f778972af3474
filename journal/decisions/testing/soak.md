# The soak test

## Problem

Each known outage had one input and one test. A bound that holds for each input alone can still fail for their sum, or after a kill has
given the survivors half as many keys again.

## Design

It is a mode of `acceptance`, so it shares no code with the product. Sizes are log-uniform, and at the limit one time in four, since
uniform sizes would rarely be small and log-uniform ones rarely at the limit. The routes come from `/openapi.json`, so a new route fails
the run until a burst sends it. The replicas have no proxies on their links, which would run in the generator's process and add its
pauses to the store's latency. CI left the latency unbounded until bursts were [paced](../http/bulk-pacing.md).

## Runs

| Commit | Run | Result |
| --- | --- | --- |
| a9e125e, before the memory budget was used | Seed 1, 3,000 organizations | All three replicas exited with code 3 within 100 s |
| 2ca06f7 | Seed 71503, 30 minutes, 15 kills, 668 bursts | No exit, exact totals. Small writes: p50 109 ms, p99 847 ms |
| c953a63 | Seed 40219, 30 minutes, 15 kills, 678 bursts | No exit, exact totals. Small writes: p50 103 ms, p99 664 ms |

The 30-minute runs had ten cores to themselves, while builds ran on the machine's other cores.

## Why the small writes are slow

In the first 16 minutes of seed 71503, about 6% of the small writes took over 300 ms. Four bursts of webhook jobs, with payloads of over 200 KB for
164 to 200 organizations, overlapped 39% of those.

That burst alone, at its limits (1,600 jobs, 416 MB), gave small writes a p50 of 239 ms and a p99 of 952 ms on a busy machine. About 25 s into it:

| One replica | Value |
| --- | --- |
| Uploaded | 1.1 GB, eight times its third of all the payloads |
| Spills; merges; checkpoints | 72; 18; 341 |
| Mean commit | 84 ms, where the store's median put takes 30 |
| Busiest event loop | 57 to 69% on the three replicas |
| Collections, in the whole run | None full; pauses of 3.6 to 4.4 s in all, the longest 73 ms |

The 4,000 small writes of that run needed no retry, so they were delayed and not refused. Admission is fair per key, and this
load is spread over 200 keys, of which none is heavy. The probable cause is that large values are copied through spills and merges of the log
before a checkpoint stores them. Storing a large value once, as a page that the log only references, has not been tried.
