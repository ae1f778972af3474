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

## Second series

The same load per replica. The large runs had default settings, and 38 two-core emulators.

| Run | Commit | Outcome |
| --- | --- | --- |
| 28 replicas | 96aa298 | A third killed: first-second p99 2.4 s. The worst handoffs were in the drain, not the join: 5,000 keys left in under 2 s and saturated the core |
| 100 replicas | 38ea424 | A third killed: 3.9 s, and `check` passed. Survivors were 95% busy, the JVM getting 40% of the core |
| 5, at 399 | fe6b14e | Steady p99 189 ms. A partition of three replicas stalled two others for 30 s and more. A third killed: 33 s; 16,261 failed writes; promise 5 violated |
| 6, cold start | 8198365 | 269 logs were still not retired after 5 minutes, and at least two replicas ran out of heap. No load was measured |
| 7, at 399 | dd408c3 | The partition stalled nobody. One replica stalled for 25 s in the deploy. A third killed: 21 s; 11,064 failed writes; promise 5 violated; one replica ran out of heap |
| 8, about 975 | b9695d1 | Two or three replicas a core, 90% busy: p99 6.2 s, 43 seals in 40 s |

Every total that was read back was right. Run 7 has the changes of 8198365 and dd408c3 together, so their separate
gains are not known. The cold start of run 6 was not repeated.

- **Clients spread the bypass.** Calls for a silent owner went to each key's next owner, so all replicas connected to
  it, forwarded and probed. They now go through 16 replicas.
- **Recoverers fed their own overload.** Every offer that timed out was read from the store again: one replica had
  received 1.75 GB. After 30 and 60 s two more replicas joined in for each log. Repeated offers now have no records,
  and the delay grows with the number of sealed logs.
- **The fallback of a lookup was unbounded.** A slow replica sees all its lookups time out, and loaded the indexes of
  all logs. That this filled the heap in run 6 is an inference.
- **A sampled count spread to the whole fleet.** The stalled replica of run 7 had sent 564,000 membership messages;
  all but one of the others had sent at most 71,000. Its peers count a sample of 32 members, lose to its full count,
  and name it the winner of a partition; each receiver does the same. `LossyMemberTest` reproduces this with 400
  simulated members: before b9695d1 all 400 were told, and it got 8,634 pings in 5 s; afterwards none, and 322. The
  sample had been introduced to reduce messages. That this was the cause in run 7 is inferred from the counts.

Wrong guess: that the bypass alone explained the stalls of run 5. Run 7 had one with as many messages.

Several attempts produced nothing. Three store machines collapsed or were lost, and the sweep over all keys outlasted
`--start-at` four times. A sweep window of 20,000 writes collected at the slowest shard until its requests timed out.

## Third series

[slow-replica.md](../decisions/membership/slow-replica.md) has it, with the probable common cause of the stalls above: the member with the lowest log id was a
finger of nearly all others. The last run of that series passed `check`.

That fleet then grew to 998 replicas, with a core for each. It had no failed write and no false seal under load, but the 20 generators
were saturated, and a lost store machine prevented the verification.

## Fourth series

[slow-replica.md](../decisions/membership/slow-replica.md#offers-before-lookups) and [peer-transport.md](../decisions/membership/peer-transport.md) have the changes. Two runs at 400 replicas had the same schedule on different machines:

| Commit | Steady p99 | Bracketed handoff p99, seconds 40 to 133 | Kills | Pause | Partition | A third |
| --- | --- | --- | --- | --- | --- | --- |
| 794bea1 | 184 ms | 565 ms | 0.63; 0.66 s | 1.99 s | 2.10 s | 4.1 s |
| 4210b54 | 218 ms | 391 ms | 0.48; 0.68 s | 2.03 s | 2.15 s | 6.8 s |

The second had pings on their own connections again (8,040 against 7,610 TCP segments a second), and busier machines: its slowest emulator lost 45% of its CPU to the host. Which of the
two made it slower is not known.

The second fleet then grew to 999 replicas, and the measurement failed. Every replica had been restarted, so all page caches were cold, but the start time allowed only 150 s for the write to every key. That took 576 s on the one generator that was examined.
It is a closed loop with a small window, which collects at the slowest shard, and two emulators had been slow in the earlier cold sweep. That this was the cause is a guess: the logs were not
collected, and the machine budget ended before a second attempt. The same mistake, a fixed start after a sweep of unknown length, had already cost two rehearsals. Run the sweep by itself first.

## Fifth series

At a7c3233, 400 and then 1,000 replicas ran to the end, with exact totals. [Performance](releases-0.1-and-0.2.md#separate-machines) has the figures.

- **The start time is now read after the sweep**, from a named pipe. Running the sweep by itself first had been the wrong remedy: each run has its own meter, so each sweep reads pages again.
  The sweep took 97 s at 400 replicas and 45 s at 1,000, so the 576 s remain unexplained.
- **Part of the steady p99 was the measurement.** In the fourth series 16 generators had measured 189 to 202 ms, and two 243 and 301 ms; the two most loaded had lost 35 and 46% of their time to the host. With 30 smaller generators, and without
  the slowest tenth of the generator and emulator machines, the p99 was 177 ms instead of 218. About 6 ms of that gain is from [hedging](../decisions/commit/commit-path.md#hedging-the-commit-after-a-slow-one).
- **Pauses and partitions** took 1.59 and 1.74 s instead of 2.03 and 2.15 s, with [hints from the clients](../decisions/ownership/takeover-prefetch.md#large-fleets) and on other machines. In 255 s, 2,082 of 3,408 prefetches were used.
- The 8 s writes after the partition did not recur. **Deploys were [worse](../decisions/ownership/handoff.md#drains-at-400-replicas).**

## Open

- A drain saturates a core of these machines, and misses the handoff and exit targets at 400 replicas.
- At 1,000 replicas a peer sealed a recent joiner after the loss of a third, before it had withdrawn by itself.
- Store requests are half of a survivor's profile.
- A start on a slow core takes 4 to 6 s, about half of it the warm-up.
- A drain of more than a sixteenth of a large fleet counts as a mass recovery for a moment, so Java clients linger.
- With 65 to 100 replicas, five to eight stalled successors fill the window of a drain (calculated).
- Until all replicas are upgraded from 7fee4aa, a new client may linger until the next membership change (from reading the code).
- Replicas and clients of facfe4f close a connection after 1.5 s, so the later acknowledgements of newer ones leave them 0.75 s of margin.
