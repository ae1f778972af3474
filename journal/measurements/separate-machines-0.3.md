# Release 0.3.0 on separate machines

## Questions, written before the runs

One machine with 32 cores cannot give each of 100 replicas a core at 375 writes/s, and has no network between them. The simulator has a model of both, but no JIT compiler, collector, TLS or kernel.
The commit stream, change history, weights and relays have never run on separate machines.

| Question | Why one machine cannot answer it | Smallest fleet |
| --- | --- | --- |
| 1. Does a one-core stream writer carry a full stream over a network, through a deploy and its own failure? | On one machine a writer borrows idle cores | 100 replicas, which fill several streams |
| 2. Do HTTP and Zipf keys stay within 1.25 times the p99 of the Java client with uniform keys? | 80 replicas on one machine did not show the overload that 100 machines showed | The same 100 |
| 3. What does the zonal tier give over a network, also when a zone is lost? | Loopback has no delay, and a lost zone is only a stopped process | About 30 two-core replicas in three zones |
| 4. Does the first table of targets hold at the reference scale? | The hottest key's load and the fan-out of a takeover grow with the fleet | 400 replicas, after 1 and 2 are answered |
| 5. Do connections, gossip and streams stay bounded at 1,000 replicas? | 1,000 JVMs do not fit | Four replicas on a machine, briefly |

A sixth question came from the run for question 2, in which the median core was 80% busy and the JVM had less than a third of that. **6. Is that overload the product's, or the cost of these machines' user-space network?**
100 two-core machines answer it, with each replica pinned to one core. The same machines serve for question 3.

That run showed that the network caused it. Questions 4 and 5 therefore use two-core machines too, with each replica pinned to one core.
