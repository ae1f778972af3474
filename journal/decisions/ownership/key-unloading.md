# Unloading without a checkpoint

## Problem

A state in use takes about 16 KB, so a 512 MB replica holds about 10,000. A state could be unloaded only once its head had all of it.
With 20,000 uniform keys, almost every second write therefore reloaded its own key and checkpointed another.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A smaller head buffer | Moves the limit to about 20,000 keys, and nearly doubles the page puts (`journal/decisions/state/paged-state.md`) |
| Read an unloaded key's records back from the log's runs | Merges encode runs from memory, and would have to read the store. A load would take a GET for each run |
| Keep the encoded writes that the head lacks | Chosen. They take about 1 KB, and a load is one GET and a replay |

A merge copies those bytes whole. They may start before the versions that the run covers, which is allowed since deltas can overlap.
The handoff took "unloaded" to mean "the head has everything", and would have lost these writes. A mutant now covers that.

## Figures

`orgledger model --keys N --warm-up-seconds 60000 --seconds 27000`, at 375 writes/s:

| Keys | Unloading | $ per million writes | Checkpoints/s | GETs/s | p99 |
| --- | --- | --- | --- | --- | --- |
| 5,000 | Not needed | 0.371 | 2.8 | 2 | 130 ms |
| 20,000 | After a checkpoint | 2.799 | 171.2 | 173 | 144 ms |
| 20,000 | Without one | 0.636 | 10.8 | 151 | 142 ms |

Of the increase, $0.11 is four times as many periodic checkpoints, and $0.16 is loads. By calculation, a longer period would save about
half of the first, since its logged writes displace states. I did not build it.

`KEY_SIZE_SCALE=0.5 WARM_UP=30m DURATION=20m benchmarks/key-count.sh`, once, on a busy machine. No write failed or was refused.

| Keys | $ per million writes | p99 | Server cores | Most heap after a collection |
| --- | --- | --- | --- | --- |
| 5,000 | 0.371 | 129 ms | 0.17 | 509 MB |
| 20,000 | 0.709 | 214 ms | 0.37 | 509 MB |

The heap figure includes garbage in old regions. I did not find out how much was live, nor why the p99 exceeds the model's.

## What failed

The first version left logged writes to their own limit. When the states' limit was lower than that, unloaded keys alone exceeded it, and every
load was refused until the periodic checkpoints. An existing scenario caught it. While the states' limit is exceeded, the logged writes
are now checkpointed down to half of it, largest first.

My first run with real processes showed no difference between 5,000 and 20,000 keys, on the old code. A preloaded head buffers no ids, so all states fitted.
`benchmarks/key-count.sh` therefore first sends 250 writes to each key.
