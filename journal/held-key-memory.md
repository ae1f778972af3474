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

- **Releasing idle keys.** A released round stays in custody until another log acquires it (safety rule 9), so a release to nobody frees
  nothing. It needs a head that names no log, as after an import, and a check of that step in the model. It would remove the limit for keys without timers.
- **Delaying loads in place of refusing them.** A state's size is unknown before its head is read, so the waiting loads could not be admitted by size.

## A sweep with a crash

The refusals do not bound the whole heap. One run at 4210b54, on shared cores, with `max_held_keys` at 65,536:

```sh
./orgledger bench --replicas 2 --replica-heap 256m --keys 60000 --key-size-scale 0.1 --cold --distribution sweep \
  --latency none --rate 5000 --scenario kill --fault-after 10s --duration 30s --seed 80245
```

- Before the kill, the replicas saved 1,500 to 1,800 writes/s. Each had already had two full collections, which left 182 to 213 MB.
- From 6 s after it, the survivor's heap stayed at 247 MB or more until the run ended, 80 s later. It had 971 full collections, and saved
  0 to 257 writes/s. No `OutOfMemoryError` occurred, so `-XX:+ExitOnOutOfMemoryError` did not end it.
- 172,731 writes failed. No total or answer was wrong; 31,453 keys had writes of unknown outcome. The clients retried throughout, so the run does not show whether the replica recovers.

The cause is not isolated: two runs for class histograms were interrupted while they preloaded. Candidates are the takeovers
that offers start, which are never refused, and the generator's up to 16,384 HTTP connections, whose number a replica does not limit.

## Open

- Keys of failed replicas are taken past the limit, so a fleet near it can still exhaust the survivors' heaps.
- A takeover is refused after its head read, so retries of refused writes cost a GET each.
- The random simulations set no key limit and stay below the least margin of 16 MB. Two scripted scenarios cover the refusals.
