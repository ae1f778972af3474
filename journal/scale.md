# Overload at 400 replicas

## Problem

Nothing at 16 or 20 machines, and nothing in the simulator, which has no CPU time, showed the failures
that 400 one-core machines did. Each was a feedback loop whose gain grows with the size of the fleet. No
run lost or doubled a write.

## Runs

All had 2 million keys and 150,000 writes/s through the Java client.

| Run | Change | Outcome |
| --- | --- | --- |
| 1 | | Writing once to each cold key took over 4 minutes, and the start time passed |
| 2 | Open-loop load on keys that each needed a page | Collapse. The median replica had 4,300 pending requests; 59 million messages were relayed and 52 million requests timed out. Aborted |
| 3 | At most 20 probes a second beyond 16 silent links; the client bypasses at most 1% of the replicas | The fleet held at p50 100 ms, but three slow machines stayed overloaded, and p99 was 1 to 8 s. After a third was killed, 8 replicas ran out of heap; 270,000 writes failed |
| 4 | Probes spaced by fleet size; a rejoin waits up to 20 s; 128 takeovers at a time | p99 332 ms. No replica ran out of heap; 4,781 writes failed, and none in the first 158 s |

Each run changed two or three things, so their separate gains are not known.

## The loops

- **Probes spread.** A slow answer made a replica ping that peer through five relays, five times a
  second, and a relayed ping made its receiver probe back. With 15 peers that is 375 messages a second;
  with 399 it is more than a core can send.
- **The client tripled its messages.** It sent the calls of a silent replica to the next one, which
  forwarded them to the same slow owner.
- **Everyone probes the slowest.** Bounding each sender was not enough, since 399 senders converge on
  one receiver.
- **A quick rejoin undid the seal.** A replica sealed for being slow was back in 0.2 s, before anyone had
  taken its keys, and then took 5,000 keys on demand at 15 a second.
- **Takeovers ran breadth first.** Thousands interleaved their reads, all finished late, and each held
  the indexes of a sealed log. That this filled the heap is an inference; there was no heap dump.

## Wrong guesses

- That a rehearsal on 20 machines would find the problems of 400.
- That the fence counter's zero meant no fences. Two simultaneous clean-ups had each removed one of the
  two places that counted them.

## Open

- A replica that is too slow for its share, but still commits, keeps its keys. It should shed them.
- After a mass failure each survivor reads the indexes of every dead log. Offers from recoverers are
  paced too slowly to spare it that.
- The handoff p99 of 2.7 s and the steady p99 of 332 ms at this scale are not explained by a profile.
- 100 and 1,000 replicas were not run.
