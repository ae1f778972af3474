# A handoff does not wait for its release

## Problem

[Without head writes](head-writes-and-history.md), a write that met a handoff waited for up to three serial puts: the release's commit, the head put and a commit. The key had no holder during the first two.

The release protects nothing that the holder does not know already. After a saved release the log is still open, so the store would accept a further record of the round, and only the holder's own check excludes one.
What the release shows is that no earlier put with a new write is still in flight. A holder whose writes are all saved knows that without a put.

## Options

`simulate --deploy 16 --restarts 12 --keys-per-replica 1500 --faults crash --seed 21`, one run each, with about 2,500 bracketed writes. No write failed. Times are in ms.

| Option | Write p99 | `handoff` p99 | Bracketed p99 | Slowest bracketed | Median drain, s | $ per million |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Release 0.3.0, with head writes | 98 | 101 | 107 | 281 | 9.2 | 0.456 |
| c0f3bc44, without | 89 | 99 | 127 | 205 | 5.8 | 0.458 |
| Reserve the round of a key with a request in the last second | 90 | 102 | 105 | 323 | 9.6 | 0.444 |
| **Early end** | 88 | 92 | 95 | 129 | 5.9 | 0.454 |
| Early end, and those reservations | 89 | 93 | 97 | 441 | 9.7 | 0.446 |
| Early end, and a reservation for each move of a join | 89 | 91 | 95 | 139 | 5.9 | 0.456 |
| Early end, and a reservation unless a deadline forces the move | 145 | 158 | 345 | 645 | 12.1 | 0.457 |

A reserved round that ends early blocks no write at all, but its head put costs the draining core more than that gains. Reserving by recent requests also improves only the bracketed writes, which are selected in the same way.

| Not built | Reason |
| --- | --- |
| The successor puts a reserved head | No write would wait, and the puts would stay spread over the fleet. It needs two more messages for each batch, for at most the 7 ms between the last two p99s of the chosen row |
| A commit beside the head put | A log would have change records of a round that may never start |
| Answer resends before the head put | A resend needs no commit, so it is already faster than the new writes that set the p99 |

## Decision

[Rule 65](../../../docs/protocol.md#safety-rules). A granted key stops serving as soon as its acquire and its writes are saved, and is offered at once. A key that always has an unsaved write serves until its release is in a batch, as before.
The release is still logged, since a successor that loses the offer needs it. An acknowledgement can precede it, and the log then drops the key directly.

| Seeds 21; 22; 23 | `handoff` p99 | Bracketed p99 | $ per million | A crashed replica's keys, first second, p99 |
| --- | --- | --- | --- | --- |
| Release 0.3.0 | 101; 91; 98 | 107; 98; 106 | 0.456; 0.446; 0.417 | 162; 193; 168 |
| c0f3bc44 | 99; 98; 109 | 127; 131; 152 | 0.458; 0.446; 0.415 | 245; 243; 209 |
| Early end | 92; 88; 97 | 95; 92; 106 | 0.454; 0.444; 0.411 | 257; 239; 198 |

On 16 real replicas, alternately, with 10 restarts and about 4,500 bracketed writes in each run. No write failed, and all totals were exact.

```sh
KEYS=40000 RATE=15000 KEY_SIZE_SCALE=0.01 DURATION=45s benchmarks/failover.sh rolling-restart --request-ids 400
```

| Build | Handoff p99 | Write p99 | Blocked writes | Their p99 | $ per million |
| --- | --- | --- | --- | --- | --- |
| c0f3bc44 | 124.9; 121.3; 122.4 | 87; 86; 84 | 1,022; 979; 871 | 164; 172; 164 | 0.323; 0.325; 0.309 |
| cf00b48f | 88.6; 88.1; 89.6 | 82; 84; 84 | 523; 472; 417 | 130; 119; 120 | 0.334; 0.323; 0.308 |

Release 0.3.0 had 92, 93 and 91 ms on the same kind of machine, on another day. With HTTP and Zipf keys, two simulated seeds have a bracketed p99 of 88 and 89 ms, against 102 and 100 before and 91 and 91 in 0.3.0.

- **Every write still has an open log.** A sealed holder that does not know it can end its round early, but it offers only saved writes, and the head's ETag decides against another takeover. `reserved.pml` has that case, and three mutants.
- **The audit needs the offer.** The simulator shows it every offer, so it rejects a write that lands after one, and a round that starts without one. A real store's trail has no messages. There the head's `precedes_release` stands for the offer,
  and a reserved head for its holder's consent. A late write is then found only if it lands after the next round has started, or is missing from it.
  Both stand for an offer only at feature level 4, and the holder's second root after it must have the release (`EarlyEndAudit`). A bound of 32 batches was wrong: a stalled stream has any number of unsaved ones, and one seed had 38.
- **A round in custody can now lack its saved release.** One caller [relied on the opposite](../../bugs/fixed/ownership/early-end-lists-round-twice.md).
- It needs feature level 4, since a successor of 0.3.0 would not set that field.

## Open

**A crash still costs a commit more than in 0.3.0.** Its head put could overlap the seal, if the successor reserved the round on the first refused connection. That would save about 30 of the 60 ms (estimated). But after a false suspicion the
holder would have lost its head, and could neither checkpoint nor keep the key. It was not built.

A shorter wait for that commit gained nothing. Twelve simulated crashes, three for each of four seeds, had these means:

| The commit of a write that waited for a head put | First second, p50 | p99 | Puts |
| --- | ---: | ---: | ---: |
| Leaves at the holder's next tick, as today | 123 | 286 | 2,394 |
| Leaves at once | 123 | 280 | 2,378 |
| Leaves at once, and the stream writer starts a slot for it | 116 | 289 | 2,493 |

## The zonal figures of rule 64

The [loss epoch](../state/loss-epoch.md#cost) seemed to raise the zonal bracketed p99, and the roots that acknowledgements wait for were the suspect. `simulate --deploy 16 --zonal --restarts 4`, seeds 1 to 3:

| Build | `handoff` p99, of about 35,000 writes | Bracketed p99, of about 250 | $ per million |
| --- | --- | --- | --- |
| Without early ends | 65; 65; 59 | 100; 76; 86 | 0.677; 0.679; 0.686 |
| The same, and acknowledgements wait for no root | 64; 64; 59 | 85; 90; 123 | 0.645; 0.648; 0.653 |
| Early ends | 62; 61; 60 | 99; 60; 202 | 0.680; 0.680; 0.683 |

**Those roots cost 5% of a deploy's bill, and no latency.** The bracketed p99 is the third slowest write, and changes in either direction with any change of timing.
With 2,000 keys for each replica and 560 such writes, seed 1 had 65 ms in release 0.3.0, 67 without early ends, and 62 with them.
