# Dominant keys

## Problem

At 400 replicas the handoff p99 was 4.9 s, and writes were refused in two bursts. The hottest key has 9,300 writes/s there, so one move of it gives 18,000 handoff writes, of which 1% would set the figure.
The simulator reproduces both bursts with one restart of that key's holder, without stolen time (100 replicas with [a sample of the keys](withdrawal.md#the-model), seed 1):

| Seconds | What happens | The key's p99; refusals |
| --- | --- | --- |
| Before | | 130 ms; 0 |
| 0 to 4 | The holder drains. All requests go to the successor, which forwards them until the key's turn comes. That link has one relay's window, 64 forwards | 1.6 s; 2,400 |
| 17 to 25 | The key returns to the joiner, a cold JVM. The successor stays the route for the whole join, and forwards every write over the same window | 7.2 s; 109,000 |
| Later | The saturated successor lowers its weight, and the retries saturate others | Keys that moved by weight had 4.8 s, and 51,226 writes failed |

A second failure needs no restart. On a machine with 1.3 times the median cost, the key waited for 2 to 7 s for as long as the run lasted. Its holder shed 98% of its other keys, and kept that one.

## Design

| Change | Why |
| --- | --- |
| A key with twice a peer's rate is always pinned, not only after a reduction | No join moves it, so it has half the moves, none of them to a cold JVM |
| The holder **assigns** it to a peer, at its drain or when it is strained. Views treat an assignment as that peer's pin | One wave of gossip moves the key and its requests together |
| The successor is the least loaded overlay peer | All get the same share of HTTP requests, so that is a fast machine |
| A pinned key's proposal and grant wait for no pace. Its round is always reserved, after a running checkpoint | Until it has moved, all its requests take a further hop. It is in a checkpoint for a tenth of the time |
| A link that carries all of a moving key's forwards has the whole window | 64 forwards for each round trip are fewer than 9,300 a second once that exceeds 7 ms |
| Forwards that still wait for the former holder are routed again | They would pass through the saturated replica twice |
| An assigned key leaves again only for a delay, after 5 s. That doubles for each successor that it has always delayed | A key that fits no core would otherwise visit every member |

Relays need no change. They follow the view to the new holder, and the former holder's advertisement keeps their number until the new one has measured the key.

## Results

Simulated with 64 replicas, 1,500 keys each, and 0.62 times the reference costs (a median core of 51%). One run each; times in ms. The changes above were not timed one by one.
A scratch driver called `FleetSimulation`. Before, its load balancer ignored a withdrawal, as the benchmark's generator did.

| Case | Before | After |
| --- | --- | --- |
| The hottest key's holder restarts: handoff p99; p99 of the deploy | 1,941; 724 | 262; 129 |
| The same: moves of that key; refusals | 2; 224 | 1; 0 |
| The key starts on a machine with 1.3 times the median cost, with stolen time: p99 of all writes | 11,403 | 116 |
| The same, with a load balancer that ignores [withdrawals](withdrawal.md), and an earlier trigger of the move | | 133 |

With real processes the gain is within the noise. Three one-core replicas got 9,300 writes/s for one key through a peer, in batches of 20, and the holder drained. The machine had a load average near 50.

| Build | Handoff p99 of alternating runs, ms |
| --- | --- |
| 67b1b087 | 375; 146; 309; 209 |
| With these changes | 194; 149; 175; 249 |

Such a fleet has no relays, a window of 1,024 and no join, so it lacks the three causes above. A trace of one move there:

| Step | ms from the assignment |
| --- | --- |
| The successor gets the requests, and forwards them | 10 to 30 |
| It has loaded the id filters, and grants | 45 |
| The head of 470 KB is reserved, while the key serves | 215 |
| The release is saved. Writes have waited since the previous step | 255 |
| The successor serves, and a commit follows | 275 |

That holder needs 55% of a core here. With a busy loop on the same core, among eight replicas, single seconds had a p99 of 78 to 147 ms, and nothing moved.

## Limits

- **A handoff p99 that includes this move cannot reach 130 ms.** The slowest 1% of its writes arrive in the first 20 ms of the release, and wait for two commits, two hops and the relays' pacing.
- The successor forwards the key's requests for about 200 ms before it serves them, which saturates a median core. Announcing the assignment only after the reservation would avoid that. It was not built.
- After a crash the key goes to the member with the best score, and moves again only if that is strained.
- Among fewer than 8 members a key is assigned only at a drain, since one hot key makes equal peers look spare.
- Writes during the reservation must stay below 64 KB, about 330 ms of this key. The traces had 23 to 38 KB. Beyond that the successor reads the log.

## What failed

- **Only a `SPARE` overlay peer as the successor.** One holder had none for 14 s, and halved its weight instead. Other `SPARE` members now follow the overlay peers, and a delayed holder accepts `NORMAL` ones.
- **Moving at 82% of a core.** That moved the key from a fast machine to a median one. The load now counts only during a withdrawal.
- **No busy successor at a drain.** On a shared machine no peer qualified, and the key moved at the drain's pace, with a handoff p99 of 926 ms.
- **A stay of 60 s for a key that its successor never served without a delay.** At 400 simulated replicas the hottest key went to a machine with 1.8 times the median cost, two seconds after the load began, and all its writes were slow from then on.
  Wrong guess: that the holder had chosen among members whose loads it did not know. It chose the same machine after that was excluded. The probable cause is a load report from before the step.
