# The loss of a third of the fleet, with commit streams

## Problem

The target for the p99 of writes to the lost keys in the first second is 0.6 s with 16 replicas on one machine, and 2 s with 400 machines.
At d78e5b15, with the stream as the default, one run on one machine gave 2.0 s, against 1.2 s with roots alone. `simulate --deploy 16 --restarts 0 --faults third` gave 3.1 s, against 2.2 s.

A temporary counter gave the simulated store's requests by kind for each 100 ms after the kill. All figures below are simulated, one run for each seed, on one-core reference machines.
The heads were given `has_marker`, as they have after a key's first move or checkpoint. Without it each takeover reads a marker, which added 0.5 to 1 s to the first row.

## Floor

Six of 16 are killed. Each survivor then has 600 writes a second, about 45% of the median core, and 225 takeovers a second. Their head reads and head puts take another 45%,
and the reads of records 30% until the offers arrive. **So the survivors are saturated from the seal on**, and the p99 is the seal's time plus the backlog of the slowest machine.
Store round trips alone would allow about 0.4 s: root, listing, slots, seal, root, head put.

A profile of real survivors (three replicas, one killed, a busy machine) gave about 1 ms of the protocol thread for each takeover, with three store requests. It has no peak: sending
store requests is a fifth of the thread, of which signing is a third, and the compilers used about as much CPU as the thread. At 15,000 writes a second a survivor has 560 takeovers a second, so the one-machine case is near saturation too.

## What each change gains

First-second p99 in seconds, 16 replicas, seeds 1 to 4.

| Change | Keys of a replica | p99 | Last seal |
| --- | --- | --- | --- |
| d78e5b15 | 2,500 | 2.70; 2.31; 4.04; 2.56 | 1.04; 1.08; 1.83; 1.36 |
| **A prefetch reads no slots** | 2,500 | 1.97; 1.58; 2.20; 1.64 | 0.76; 0.84; 1.13; 0.99 |
| Other work: writes in the head put, the early fence, the choice of writer | 1,500 | 1.89; 1.05; 1.61; 1.14 | 0.58; 0.70; 0.82; 0.59 |
| **No close wait for a writer that is suspected too** | 1,500 | 1.35; 1.07; 1.15; 1.08 | 0.45; 0.76; 0.50; 0.53 |
| Ranks that skip refusing members, 0.3 s apart; the wider sample | 1,500 | 1.45; 1.78; 1.20; 1.18 | 0.56; 0.47; 0.54; 0.73 |
| **Fences of one process share their slot requests** | 1,500 | 1.17; 0.88; 1.16; 1.11 | 0.45; 0.45; 0.52; 0.63 |

The last row had 2 s of load after the fault and the others 3 or 4 s, and the number of keys changed in the third row, so compare within those groups.

- **Prefetches were four fifths of the first second's reads.** Each successor scanned about 100 slots of each dead log, and again for later hints. That delayed the monitors' own steps.
  The seal copies the same batches to the root, so a prefetch now takes the stored root, or a cached image of any age.
- **The ranks alone made it worse at 16 replicas.** They give a whole run of dead members to one sealer, which in seed 2 scanned one stream four times. They pay off with the shared requests, and in a large fleet.
- **The wider sample.** A seal after a refusal needs half of the monitor's eight peers to answer. With a third lost, one monitor in six fails that by calculation. It now also asks its next 32 members.

With 100 replicas of 1,000 keys, seeds 1 and 2, the p99 fell from 2.00 and 1.25 s at the third row to 1.55 and 1.19 s at 34ef1475, and the last seal from 1.70 and 0.82 s to 0.87 and 0.71 s.
That build also has other work on a single kill. 400 replicas were not run.

## A store thread with two processors

With only the first change, the one-machine run gave 1.8 s, and 0.87 s for the survivors' own keys, so their protocol threads were saturated. Those replicas see two processors, and the protocol thread then also did the store's I/O.
The store now has its own thread from two processors on. That adds a thread switch to each store request, of which a steady replica has few.

Real processes: two replicas on four cores with the emulator and the generator, one killed, 3,000 keys, alternately, while the machine was busy. First-second p99 in ms:

| Writes a second | One thread | With a store thread |
| --- | --- | --- |
| 1,500; the killed replica was not chosen by its role | 573; 573 | 684; 406 |
| 3,000; the writer was killed | 1,131 | 913 |

Three pairs with one loss are weak evidence. The replicas' CPU for each write was 11% lower in one pair, and 16% and 20% higher in the others, in periods that consist mostly of the failover.

## Rejected

| Option | p99, against 1.17; 0.88; 1.16; 1.11 | Why not |
| --- | --- | --- |
| No idle key's takeover while the core is saturated | 1.17; 0.90; 1.14; 1.09 | No gain: the pace is at its minimum already |
| Wait for offers above two sealed logs, not eight | 1.09; 0.80; 1.19; 1.13 | Within the noise, and takeovers would depend on a peer more often |
| One replica fences a dead stream for the whole fleet, and answers closes in place of the writer | Not built | A scan takes the same time on any machine, so it saves only CPU elsewhere, and adds a message and a failure case |

## Open

The target of 0.6 s is missed: one run on one machine gave 1.17 s at 98a9f374, with all these changes, and 0.93 s for the survivors' own keys. What remains is CPU for each key: a head read, a read of request ids and a head put. Only rounds that need no put for each key would remove that.

## Wrong guesses

- That the sealers' scans were the stampede. They were a fifth of it.
- That idle keys were in the way.
