# The ledger in the simulator

## Problem

The simulator ran a test application with timers, an outbox and conditional commands. The ledger's own commands met
faults only in chaos runs, a few hundred invoices at a time, and a failure there does not replay.

## Choices

**The chaos checker judges the history.** The simulated clients record the same `Attempt` messages, and the final read
is the same query. The alternative was a second reference model on the hash chain, which would have needed a hook in
each ledger command. The shared checker gained jobs on busy keys and invoice jobs, and chaos runs now have the latter.

**Beside the test application, in every fourth seed.** Both share logs and commits, and the seed number says which kind
a run is. 2,000 seeds took 218 s of CPU with the ledger and 167 s before, one run each on a shared machine. The old
mutants skip those seeds and the 11 new ones run only those; each new one was caught by seed 4 or 8.

**All clocks advance together.** A cron job runs once a minute at most and a webhook times out after 30 s, but the
faults last 4 to 25 s. Longer runs would spend their events on pings. A common jump makes jobs catch up and attempts
overlap in the middle of the faults, with the ledger's real retry policy.

**"Only after the save" is a store read that takes no time.** A webhook carries no version that the audit could compare.
The product's store reader runs on a second event queue over the same objects, at the instant of each attempt.

## Findings

No seed has found a bug in the ledger. Seeds 5,000,000 to 5,039,999 checked 385,021 invoices, 194,053 charges, 398,418
transactions and 63,561 jobs in 243 s on 6 threads, with no failure.

| Found by | Cause | Change |
| --- | --- | --- |
| 1 of 3,000 seeds | Seeds with large clock jumps did not wait for jobs at all. A store read then restarted forever under the checkpoints of a key that was draining its outbox | They wait for every job that is due |
| That stricter check, 2 of about 20,000 seeds | **A product bug.** An overdue key was queued at the wall time. If the clock moved back before the next turn, its timer waited for the size of the jump | The queue is rebuilt. `firesTimerThatWasQueuedAsOverdueBeforeClockMovedBack`; my first version of that test passed without the fix |
| 1 of about 10,000 seeds | A wrong clock parked a webhook after the simulated operator had looked | The operator looks at each poll |

## Review of the sampled `maxOfferBytes`

A switch that sent no records with recovery offers, off in 40% of the sampled settings, had been replaced by a limit of
200 bytes in those. No check had changed, but the coverage had. Offers in those settings, over seeds 1 to 1,000:

| Limit | Recovery offers without records | Planned offers with neither head nor records |
| --- | --- | --- |
| The old switch | All, by definition | Only above 4 MB |
| 200 | 2,691 of 6,573 | 1,379 of 2,956 |
| 0 | 6,275 of 6,416 | 2,592 of 2,997 |

So the takeover that reads the log itself ran less than half as often, while large planned handoffs were newly covered.
The limit is now 0 in a third of the settings and 200 in a sixth, which restores the old share and keeps the gain.

The same review showed that the unconfirmed owner read was first caught by seed 1,662, against a limit of 5,000. Clients
now also read from replicas that have lost a key and do not know it; 12 of 1,000 seeds then caught it.
