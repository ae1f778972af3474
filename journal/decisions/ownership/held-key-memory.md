# Memory under a sweep of cold keys

A key stays held once it has been written, and nothing bounded their number. All runs had one replica with a 512 MB heap,
`--cold --distribution sweep --latency none`, and eight shared cores. Each was made once.

| Load | Before | After |
| --- | --- | --- |
| New keys, 5,000 writes/s | OutOfMemoryError after about 245,000 acknowledged writes | 500,000 keys offered, about 131,000 accepted, no full collection |
| 160,000 preloaded keys at `--key-size-scale 0.1`, 3,000 writes/s | The heap was full at 40,000 keys, and writes stopped | 1,346 writes/s for 130 s, the rest refused; 45 full collections, the last three leaving 394 to 416 MB |

All totals were right in the runs after the change. With 30,000 keys at `--key-size-scale 0.5` and `s3-standard`, 375 and 2,250 uniform
writes/s had no refusal. Their p99 was 138 and 145 ms, against 127 and 150 ms before.

## Causes

- A loaded key with one event took 2.0 KB, of which the states' budget counted 1.1 KB. By the class histogram, about 0.6 KB remains when its state is unloaded.
- The guess was that this was the only cause. Preloaded keys failed six times earlier: a state had 10 KB, and the states reached
  294 MB against a limit of 179 MB. Unloading a written key took one scan to start its checkpoint and another to free it, 4 s apart, and nothing slowed the loads.

## Decision

- An idle state is unloaded when its checkpoint ends, and scans are ten times as frequent while states load fast. These two were not measured separately.
- A request may not load a state while the states are a third over their limit. Offers and timers may, since promises 5 and 7 need them.
- The states' limit falls to half as the held keys approach theirs, which pays for the 0.6 KB. With a margin of a third of the
  unreduced limit, the preloaded sweep saved 1,603 writes/s but had 81 full collections.
- Past one key per 4 KB of heap, a key that has never had a holder is refused.

## Not built

- **Releasing idle keys**, which was [built later](idle-keys.md). A released round stays in custody until another log acquires it (safety rule 9), so a release to nobody frees
  nothing. It needs a head that names no log, as after an import, and a check of that step in the model. It would remove the limit for keys without timers.
- **Delaying loads in place of refusing them.** A state's size is unknown before its head is read, so the waiting loads could not be admitted by size.

## A sweep with a crash

The refusals alone did not bound the whole heap. One run at 4210b54, on shared cores, with `max_held_keys` at 65,536:

```sh
./orgledger bench --replicas 2 --replica-heap 256m --keys 60000 --key-size-scale 0.1 --cold --distribution sweep \
  --latency none --rate 5000 --scenario kill --fault-after 10s --duration 30s --seed 80245
```

- Before the kill, the replicas saved 1,500 to 1,800 writes/s. Each had already had two full collections, which left 182 to 213 MB.
- From 6 s after it, the survivor's heap stayed at 247 MB or more until the run ended, 80 s later. It had 971 full collections, and saved
  0 to 257 writes/s. No `OutOfMemoryError` occurred, so `-XX:+ExitOnOutOfMemoryError` did not end it.
- 172,731 writes failed. No total or answer was wrong; 31,453 keys had writes of unknown outcome. The clients retried throughout, so the run does not show whether the replica recovers.

### Cause

Each limit held, but their sum exceeded the heap. Class histograms and a heap dump of a stalled survivor at c34248b, with 246 MB live:

| Part | Size |
| --- | --- |
| Page cache, limited to a third of the heap | 78 MB of arrays in 1,888 pages |
| 9,900 states, limited to four ninths | 80 MB of arrays from their heads, and about 10 MB more |
| 16,500 HTTP connections | About 50 MB |
| 13,200 held keys, the sealed log's listing, classes and the rest | About 30 MB |

Offers were the wrong guess: the states were within their limit. Full collections took 73 to 95% of each 5 s. In an earlier
phase they took under 6%, so the threshold for stopping is 50%.

### Changes

One run each, on eight shared cores of a machine whose load varied, so small differences mean nothing. The rates are those of 5 s
intervals, from 8 s after the kill. The first run also had histograms taken. No total was wrong in any run.

| Build | 256 MB, 60,000 keys: writes/s; full collections; failed writes | 512 MB, 120,000 keys |
| --- | --- | --- |
| c34248b | 0 to 132; 1,015; 174,692 | 441 to 776; 75; 122,351 |
| Limits scaled after full collections | 938 to 1,740; 52; 79,040 | |
| Scaled, and a refusal before the head read while memory is full (not kept) | 872 to 1,550; 55; 82,513 | 785 to 1,663; 22; 72,283 |
| Scaled, and that refusal while takeovers queue and memory was full in the last 5 s | 809 to 2,241; 62; 58,930 | |
| The same at 652ab65, with unrelated commits | 723 to 2,317; 65; 44,454 | 1,157 to 2,542; 22; 56,637 |
| 32c9122, with more of those and less load on the machine | 2,150 to 2,834; 75; 24,003 | 1,557 to 2,874; 29; 29,141 |

- **Scaling.** Smaller fixed limits would cost every replica its request-id filters, and could not account for an embedding application.
  Only a full collection measures the live heap exactly, and a healthy replica has none. The scale settled at 25 to 30% and 53 to 57%.
- **Early refusal.** The first form gained nothing: memory stops being full with each unload, so retries still filled the queue, and
  `takeover_wait_millis` stayed at 0.8 to 3.2 s. With the second form most samples were below 0.3 s.
- **Stopping.** `-XX:+UseGCOverheadLimit` has no effect with G1 on Java 17, so the replica uses its fatal error path. Under a loop of
  `jcmd GC.run`, one of two replicas stopped after 14 s and was sealed 0.2 s later, with no failed write. The first version also stopped
  an embedded replica without a handler, which then stayed stopped after the application recovered.
- **Connection limit.** It is not reached in the sweep. With 64 MB and 500 writes/s, about 20,000 idle connections caused an
  `OutOfMemoryError`; with the limit no write failed. Three replicas on six cores, with 4,000 single events outstanding, saved 58,241, 53,760 and
  59,232 writes/s without it and 56,577, 62,919 and 60,103 with it, run alternately. It did not save a survivor with 88 MB in a sweep over 12,000 keys.

## Open

- Keys of failed replicas are taken past the limit, so a fleet near it can still exhaust the survivors' heaps.
- While few takeovers queue, one is refused only after its head read, which costs a GET.
- Under the retries, G1 still makes a full collection every 1 to 3 s at 60% live heap, and a refusal takes 0.3 to 0.5 s for a separate client.
- The heap of a TLS connection was not measured.
- The random simulations set no key limit and stay below the least margin of 16 MB. Scripted scenarios cover the refusals.
