# The simulator

All timings are from a 32-core AMD EPYC that eight other builds and benchmarks shared (load average 13 to
73), with the simulator at nice 19.

## Problem

The Promela model has one key and no runs, pages, ids or routing. Everything else needed a checker that is
independent of the engine, exact enough to name the broken rule, and cheap enough for 100,000 seeds in minutes.

## Choices

**A hash chain instead of a linearizability search.** A write with an unknown outcome makes a search over
client histories branch, and timers write with no client at all. A journal entry per write in the key's state
would order them, but erasure deletes it. So each command extends a digest and reports the link to the model.
All executions form a tree; any observation names one node; saved nodes must lie on one path. Neither
alternative was built.

**An audit of accepted puts.** Clients see a lost write only if somebody reads it later. The audit fails at the
put that breaks a rule, and its saved version is an exact lower bound for reads. The first version decoded
every record of every root, and the handoff scenarios, one of which has 5,000 keys, took 35 s. Decoding only
the runs and batches that a root adds brought them to 7 s.

**Mutants as search and replace.** Switches in production code were ruled out, and a bytecode tool cannot
express "read before the seal". A definition breaks when its text moves, so the mutants run in CI and not in
a plain `mvn verify`. Each names the check that must fire: any failure would also count a mutant that merely hangs.

**Scenarios instead of kept seeds.** Seed numbers below are from the commit at which they ran.

## Bugs found

No run has shown a safety violation in unmutated code.

| Found by | Bug | Fix and test |
| --- | --- | --- |
| 6 of the first 500 seeds (22) | Under the memory limit a key was unloaded between its reload and the timer's poll 100 ms later, forever. The timer never fired | Fire in the reload's own event. `firesTimerOfKeyThatMemoryLimitKeepsUnloading` |
| Seed 251 | A starting replica forwarded before it had a log. Peers answered to log 0, looked it up, sealed it and never retired it | No view before the first log; the membership tests found this too. `holdsRequestBackUntilFirstLogIsOpen` |
| 195 of 5,000 seeds (80) | Unloading a state orphaned its finished id merges, in the current round, which nothing collects | Discard the state on unload and at the end of a round; fixed in the engine at the same time. `deletesMergeOutputsOfUnloadedState` |
| Scenario | A log with a damaged root is never sealed, so requests for its keys timed out and did not name it | Read the log after 2 s of failed forwards. `reportsDamagedObjectAndLeavesItUnchanged` |
| Rolling deploy | A forward to a replica that had left was refused and retried every 20 ms. Each retry restarted the wait after which the log is reported, so the write stalled until the delayed view caught up | Report the log on message loss. The longest write at 40 replicas went from 3,117 and 3,686 ms to 176 and 251 ms. `failsNoWriteInRollingDeployWithDelayedViews` |

## Wrong guesses in the checks

Each of these changed a check, not the product.

- Garbage was first bounded by page count. A merge cuts pages by bytes and a flush by ids, so a merge can have
  more pages than its inputs. The bound is now in bytes.
- A retried put can land after its page was deleted (6 of 12,000 seeds). No writer can prevent that, so the
  check excludes exactly those objects.
- The crash loop's first garbage limit, 200 pages, was a guess, and the run reached 214. Collection is random
  per round, so the test now requires that the count falls back to that of a few crashes.
- A process whose name a dead successor had taken stopped in the middle of the liveness phase, as it should.
- A lognormal GET took 3 s without timing out, which a real adapter does not allow (seed 20341).
- Readiness was checked at one instant. An idle replica finds a seal that nobody announces at its next commit
  (seed 31369), so the check now waits up to 5 s, after the writes.
- Two processes with one name had 20 s to resolve. If the only notice is lost and the old one is idle and has no
  peers, it stays ready until its next request or listing, up to 90 s (2 of 100,000 seeds). It cannot save or
  read anything. The check now waits for a listing.
- The liveness phase sent 200 writes at once to replicas whose limit was about 100 (10 of 100,000 seeds).
- Jobs had 20 s in total. Seed 41756 left 300 outbox entries on one key with 133-byte pages; they completed
  steadily at 5 a second, since a key fires one job at a time and each missed several pages. The timeout now
  starts again with each finished job.
- The pause scenario required 2 s after five writes. Membership then gave replicas that have been busy for less
  than 2 s another 1.5 s before a seal, and the write took 2.9 s. The scenario now has both cases: 3.5 s for that
  workload and 2 s for a warm holder. An idle replica thus misses the 2 s target.

## What the mutants showed about the swarm

Few bugs can mean weak faults. The first seed that catches a mutant is a noisy measure of that: it is one sample.

| Mutant | First seed | Cause | Change | First seed after |
| --- | --- | --- | --- | --- |
| Unconfirmed owner read | 796 | A stale holder nearly always had an unsaved write, which also holds reads back | Replicas that get only reads | 64, and 330 after the next change |
| Release of any round | 54, then 1,563 | Keys rarely returned to a live log that had released them | Placement churn that most views agree on | 30 |

The other 27 are caught within 30 seeds. All 29 take 71 s on one core.

Tasks first ran with no delay, so no I/O could come between a task and the event that queued it, as it does
on a real event loop. Two runs in three now delay tasks and timers by up to 1 or 10 ms. That found nothing new.

## Runs

The swarm and the engine changed between runs, so equal seeds are different runs. The first two rows
ran with the bugs above; the later failures are those of the checks.

| Seeds | Failed | Acknowledged writes | Threads | Time |
| --- | --- | --- | --- | --- |
| 1 to 500 | 27 | 75,079 | 10 | 7 s |
| 1 to 5,000 | 195 | 870,951 | 10 | 26 s |
| 1 to 12,000 | 7 | 2,052,308 | 10 | 41 s |
| 20,000 to 79,999 | 2 | 10,063,159 | 10 | 232 s |
| 100,000 to 139,999 | 0 | 6,629,222 | 7 | 191 s |
| 200,000 to 299,999 | 12 | 16,514,365 | 10 | 262 s |
| 300,000 to 399,999 | 0 | 16,489,937 | 9 | 288 s |
| 1 to 100,000, with placement churn | 1 | 16,694,326 | 11 | 305 s |

The 400-replica deploy had a longest write of 4,214 ms and a p99 of 119 ms before the last fix in the table of
bugs, and 206 ms and 108 ms after it. Each ran once, with seed 1.
