# Shared timeouts make replicas of a large fleet withdraw (open)

**Found by** the tester of the release, a model, on one overloaded machine.

**Symptom.** With 74 replicas, 35 s of timeouts on heads, pages and runs exhausted the emulator's 20,000 file descriptors. 3 replicas withdrew in one run, and 12 in another. Writes succeeded 10 s after the fault.
In one run of 76 behind a proxy that appeared saturated, timeouts of all large puts caused 49 seals, and 25 of 76 writes failed 12 s later. No write was lost.

**Probable cause.** A put that times out keeps its connection for 60 s.

[The bound for a stalled shard](../fixed/store/stalled-shard-gets-connection-storm.md) does not apply while other puts succeed. The emulator now stops accepting connections before it runs out of descriptors.

**Designs rejected on paper.** A further lane of that gate, for objects with two timeouts, would let a few dozen hanging objects take every trial, so that a healthy key waits for minutes after a shared stall.
A backoff for each object halves the connections at a delay of 6 s, and anything longer breaks the bound of 10 s.

**No test.** One run of `acceptance.jar local --replica-count 74` exhausted its own file descriptors and threads, and gave no result.
