# Slow partitions, and seals under overload

## Problem

Writes must resume 2 s after a partition, and `bench` could not measure that. The simulator showed three slow cases.
At 400 replicas, about 20 were sealed without a fault while they loaded cold keys.

## Time to the seal

Simulated, 16 replicas, 500 seeds, from the fault until all seals are in all other views. Each row has one cause, so
each shows one change by itself, except that the early census is in all three peer rows.

| Fault | Before: p50, p99, longest | After | Change |
| --- | --- | --- | --- |
| 1 cut off from its peers | 1,130, 1,260, 1,350 ms | 930, 1,080, 1,120 ms | The census starts at the silence, not after two reads of the root |
| 2 together | 1,270, 1,410, 1,470 ms | 970, 1,090, 1,150 ms | The same |
| 7 together | 1,400, 3,010, 3,500 ms | 1,090, 1,420, 1,470 ms | Losers name the winner to their peers; winners monitor past losers |
| 2 cut off from the store | 1,460, 1,810, 7,640 ms | 1,430, 1,540, 1,590 ms | The suspect reports whether the store answers it |
| 7 | 7,700, 8,620, 8,750 ms | 1,570, 1,700, 1,760 ms | The same; monitors go past stalled members |
| 7 cut off from both | 1,450, 3,740, 3,840 ms | 1,450, 3,720, 3,780 ms | None. A member whose monitors are all lost needs a challenge |

- **Store or replica?** A second stalled peer used to mean an outage, so two replicas behind one broken switch waited
  7 s. It also said nothing about one overloaded replica. The suspect knows better: if the store has answered any of its
  requests since a commit stalled, it is slow and not cut off.
- **Interior members.** A loser whose four neighbors all lose sees nothing until a finger has been silent for 1.5 to 3 s.
  Letting every replica that suspects a member spread that was rejected unbuilt: one slow replica would be watched by the
  whole fleet. Only a replica that is losing reports, only to 8 peers, and they check for themselves.
- **A barely used replica** asked for 1.5 s more until it had been busy for 20 ticks, which could take hours. Now that
  ends 2 s after its first request. One that has never had a request still takes 3 s, and holds no keys.

## Real processes

`benchmarks/failover.sh CASE` at commit c736e89: 16 replicas, 80,000 keys at 5% of full size, 6,000 HTTP writes/s, one run
each on a 32-core virtual machine that ran nothing else. Its host was busy; the last column is how long the virtual
CPUs waited for it in total. No write failed, every total was right, and exactly the faulty replicas were sealed.

| Case | Seal | First-second p99, target 2 s | Longest write to any key | Wait for the host |
| --- | --- | --- | --- | --- |
| `partition` | 1.26 s | **2.24 s** | 2.44 s | 1,293 s |
| `partition-peers` | 0.91 s | 1.48 s | 1.66 s | 560 s |
| `partition-split` | 0.88 to 0.98 s | 1.67 s | 1.80 s | 3 s |
| `partition-store` | 1.31 s | 1.62 s | 1.65 s | 231 s |
| The same with 2 replicas | 1.36 and 1.46 s | **2.13 s** | 2.18 s | 502 s |
| `pause` | 1.25 s | 1.63 s | 1.68 s | 102 s |

The seals came when the simulator predicts. In the two misses the takeovers then took 0.7 and 1.0 s, against 0.3 to 0.4 s
for `pause` and `partition-store`. The wait for the host is the likely cause; neither run was profiled or repeated. Before
a cut-off replica refused requests, the longest write in `partition-peers` took 10.2 s, in a smaller run on a shared machine.

## Seals under overload

Five replica processes, 8,000 writes/s to 10,000 cold keys, and one replica on a core with nine busy loops. Three
alternating runs of each build, on a shared machine at load averages of 50 to 60.

| Build | Replicas sealed |
| --- | --- |
| Before | 1, 5 and 0 of 5, all with the reason `partition` |
| After | 0, 0 and 0 |

I expected `suspected` and `store_unreachable` on the slow replica. Instead healthy replicas sealed themselves. The likely
cause is that acks waited behind requests, so a backlog looked like a cut link and every count was too low. Four changes
went in together, and their separate gains were not measured:

- Pings, acks and the results of root puts overtake the event loop's backlog.
- A replica subtracts its own recent stalls from a rival's silence.
- Counts that add up to more than the fleet delay the partition rule for 5 s.
- A census asks 32 members, and all only if it would lose. Before, each replica that missed one slow member pinged
  the whole fleet every second, which is quadratic.

Ninety replicas on 12 shared cores, at a load average of 83, then started together and lost a third to SIGKILL. Exactly
those 30 were sealed, and the first-second p99 was 5.4 s.

## Failures and wrong guesses

- **Even overload seals nobody,** before or after: eight replicas on one core were all equally slow to suspect.
  The reproduction needs one slow replica among fast ones.
- **Timers must not overtake the backlog.** The pace of handoffs and the request for a longer seal wait both use a
  timer's lateness as their signal, so ordinary timers still wait for the end of a batch.
- **The store's answers first extended the seal wait for every reason.** A replica that died in a slow store then kept
  its keys for more than 15 s in 4 of 20 seeds. They now count only for a member that answers pings.
- **Ranking only the new members after a view change** compared log ids at first. The simulator renames members to make
  views differ, and failed 11 of 272 seeds.
- **Refusing at every fenced replica with silent peers** broke a fencing test: if those peers are paused or dead, this
  replica is the one that will serve. It now refuses only after it has seen their roots advance.
- **The proxy leaked across a cut.** It unblocked a connection once the sender had closed it, and the late acks let the
  losing side of a one-way partition rejoin and be sealed a second time.

## Open

- A replica that is cut off together with most of its peers sees a store outage, and stays ready.
- A stall of more than 1.2 s that comes without warning, such as a first long garbage collection, still looks like SIGSTOP.
