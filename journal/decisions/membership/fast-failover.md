# The failover of one replica

## Problem

The p99 of the writes to a killed replica's keys in the first second had a target of 0.25 s. Release 0.2.0 took 0.43 to 0.57 s on roots, and 0.77 s with the
commit stream, which then became the default. After a pause the target was 1.4 s, against 1.8 s.

The evidence was a timeline of each run: a copy of the emulator printed every request, the replicas logged their class loads, and `bench --result-file` gave the slowest writes.
All real figures are from four cores of a shared virtual machine, which four replicas, two emulators and the generator used together, with the first compiler tier only. Those cores saturate
during a failover, so the figures at 750 writes/s are mostly time in run queues: each event loop ran for 60 to 110 ms of the first 500, and waited for about 200.

## Floor

With gets of 18 ms and puts of 30 ms at p50, in ms after the kill:

| Step | A holder whose writer runs | A writer with its own log attached |
| --- | ---: | ---: |
| The kernel closes the sockets | 30 | 30 |
| The root's get, and the close; or the get, a LIST and the tombstones | 70, the end of the relay wait | 120 |
| The seal's put | 95 | 145 |
| The successor's get of the sealed root | 115 | 165 |
| The head put with the write | 140 to 175 | 190 to 225 |

## Changes

| Change | What the timeline showed | Its own gain |
| --- | --- | --- |
| **Huge pages in every replica** | Linux frees a killed process's memory before it closes its sockets. For 600 MB, a test program's peer saw the close after 123 and 161 ms, and with huge pages after 6 ms | The first read of the root came 70 to 110 ms after the kill, and then 43 to 55 ms |
| No hash of a protobuf message in a seal | 180 descriptor classes loaded on the protocol thread | 667 to 963 ms fell to 450 to 544 ms, measured on 0.2.0 |
| The warm-up kills a stream writer whose log has a run | The seal, the log reader and the recovery were linked while writes waited | In the next 2 s a survivor loaded 260 to 325 classes, and now 4 to 31, mostly lambdas |
| The first monitor fences before its decision, and the seal needs no second read | After the relay wait came a get, a LIST, the gets of the segments, the tombstones and the seal | Two to four round trips. Not timed by itself |
| Tombstones are sent twice, beside the gets, and four more than a window | The slowest of 16 puts decided. A dead writer's last put then landed after the LIST, and cost another round | 90 ms in the run that showed it |
| A log in its own stream commits roots every 0.5 s | The sealer read about 100 segments, each on a new connection | At most 25 segments at 20 ms a slot, for 1.5 more puts a second for each such writer |
| A relay wait of 40 ms, not 70 | Its other purpose was to let the last root put land. A rejected seal covers that case | 30 ms, by construction |
| Request ids load beside the records, also in a prefetch | Head, records, ids and head put were serial | One get, about 20 ms |
| The seal and the head puts that waited for it are sent twice | The slowest writes had puts of 95 ms | The p99 of a put falls from 100 to 58 ms, by the latency model |
| The seal is gossiped before the sealer's own view changes, and a view change without a new contender skips the held keys | 19 to 24 ms passed between the seal and the successors' gets | 7 to 13 ms remain |
| The first monitor pings every 100 ms, and the two last every 400 ms | Silence counts from the first unanswered ping | Up to 100 ms of a pause, at the same message rate |

None of them changes a safety rule. `model/seal.pml` already lets any time pass between a fence and its put, and a tombstone appear in any empty slot.
The urgent fence only adds tombstones, and the ordinary loop still decides when the fence is complete. A mutant removes that loop, and half of the simulator's false seals use the urgent form.

The failover of the warm-up runs after the real replica has begun its start, since it mostly waits for timers. It takes a third temporary replica, and about 1.5 s of the standby.

## Results

Four replicas, 16,000 small keys and 400 writes/s, which gives a survivor 33 takeovers a second. A first second has about 100 writes to the lost keys, so its p99 is its slowest
or second slowest write. The earlier build is `5219eef6`, and the later one also has rule 22 and the prefetch without slots. The first two rows ran alternately, on a host with a load average of 50.

| Fault | Before: p99, ms | After: p99, ms | After: seal stored, ms | Target, ms |
| --- | --- | --- | --- | --- |
| Kill of a non-writer | 1,688; 922 | 217; 303 | 99; 99 | 250 |
| Kill of a writer with its own log attached | 1,229; 1,204 | 434; 375 | 293; 244 | 250 |
| The same, two other runs | | 268; 416 | 188; not traced | 250 |
| Pause of a writer | | 1,376 | 1,210 | 1,400 |
| Power loss of a writer | | 1,401 | 1,178 | 1,400 |
| Partition of a writer | | 1,450 | 1,219 | 1,400 |
| Pause, with a tolerated stall of 600 ms | | 1,155, and 856 at p90 | 826 | |

Only the faulty replica was sealed in each run. **On these cores the kill of a writer misses its target, and the other cases are at or just above theirs.** The order of the requests is that of the floor.
What remains is CPU: the 50 requests of a fence took 25 to 85 ms to reach the store, on new connections, and a burst of 35 head puts took up to 95 ms to leave a survivor.
The next designs to try are store connections that a monitor opens during its first two round trips, and single tombstones where the cores are busy.

## Costs

- A writer that stalls for 0.9 to 1.1 s keeps its log, but the early fence ends its stream, and leaves 20 tombstones.
- Behind a firewall that rejects one link, a replica must answer a relayed ping within 40 ms, where it had about 90.
- A crash adds one put for each takeover that waited for the seal, at most 32 at a time on a replica. After the loss of several logs it adds none.

## The tolerated stall

A failover after silence takes the tolerated stall, 0.1 to 0.2 s until the seal's put, and the three requests above. It cannot be under 1 s while a stall of 1 s is tolerated.
`--stall-tolerance-ms 600` seals after 0.7 s of silence. The default stays, because false seals at that value have not been counted on one-core machines.

## Not built

| Option | Why not |
| --- | --- |
| The sealer sends the sealed root to the successors | Saves one get of about 20 ms. The root has up to several hundred KB, and in a large fleet every member is a successor, so the sealer would be the bottleneck |
| A writer's own log on roots alone | Needs no fence, but adds 20 puts a second to a stream's 50, and gives its keys the p99 of roots |
| A close of the non-writer in the warm-up | Three classes, for a fourth temporary replica |
| Store connections that are opened in advance | The store adapter has no such call, and idle connections close after 4 s. With TLS the fence's cost is unmeasured |

## Wrong guesses

- That a kill resets the connections at once. The kernel's part was the largest single gap, and no simulation has it.
- That long request ids would fill the warm-up's log. The log stores only their fingerprints, so it took long meter names, and a loop until the spill counter rises.
- That the mutants of the fence were still caught. Once segments were paced, the writer no longer reached the end of its window, so the tests now check the slots themselves.
- That a flight recording would show where a survivor's CPU goes. Its start caused a thousand compilations during the failover, and doubled the p99. The kernel's `schedstat` counters did not disturb it.
