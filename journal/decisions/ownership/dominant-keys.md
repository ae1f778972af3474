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
| A pinned key's proposal and grant wait for no pace | |
| A link that carries all of a moving key's forwards has the whole window | |
| Forwards that still wait for the former holder are routed again | |
| An assigned key leaves again only for a delay, after 10 s, or 60 s if no period was free of delay | A key that fits no core would otherwise visit every member |
