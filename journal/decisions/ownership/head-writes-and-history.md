# Head writes are off while the history is on

## Problem

A [head write](head-writes.md) is saved by a put that needs no open log. A fenced replica that knew of no standby could therefore save one at any later time, and [no standby got it](../../bugs/fixed/state/promotion-lacks-delayed-head-write.md).

## Options

`simulate --deploy 16 --restarts 12 --keys-per-replica 1500 --faults crash`, with seeds 21 to 23 and about 2,500 bracketed writes each. No write failed. Times are in ms.

| Option | Bracketed p99 | A crashed replica's keys, first second, p99 | Median drain, s |
| --- | --- | --- | --- |
| Head writes | 107; 98; 106 | 162; 193; 168 | 9.2; 5.1; 10.8 |
| None while the history is on | 138; 130; 132 | 235; 243; 257 | 8.3; 5.1; 8.3 |
| None, and every planned handoff reserves its round | 141; 110; 123 | 282; 250; 286 | 11.7; 10.0; 12.4 |

Both alternatives delete code, but cost 12 to 34 ms of the headline figure. So these ways to make head writes safe were considered first, and the last was built.

| Design | Judgement |
| --- | --- |
| Read the own root after the put | A round trip, which is half of the gain. The write still lands, and the next holder would confirm it as a duplicate |
| Read it beside the put | Proves nothing about a put that lands after the read |
| The registration replaces the heads of ended rounds | Stops the puts in flight, but the fenced replica reads the new head and puts again. A mark in the head would stop that, at the price of a tool that races with checkpoints and reserved rounds |
| **The ended round's log permits the write** | Built in 8a3fddae, and removed. No request is added, and no tool writes a head |

## Permits, which failed

The permit is in the evidence that a takeover needs anyway: an offer, or a sealed root. A log has it in its root from its start, and keeps it there while an offer with a permit is outstanding.
So the stored root tells whether any head write can still follow a round of that log, whatever the successor knows.

- An open log revokes the permit once it knows of a standby, and only then acknowledges that standby.
- A sealed log keeps it until it is retired. By then every head that it permitted has been replaced.
- A drain revokes it in its last commit, so that a stopped fleet can still be replicated.
- A release that is read from an open log has no permit, because its holder has not counted it.

The field is positive, so a root or offer of 0.3.0 permits nothing.

`standby.pml` passed with permits and without an exemption, and so did the original cases. An independent tester, a model, then broke them on real processes within half an hour:

| Find | Cause |
| --- | --- |
| A lossless promotion still lacked the write if the fleet was drained before the first copy | That path did not wait for sealed roots with a permit, and the model promotes only seeded standbys |
| One damaged head and a kill blocked every new standby | Its sealed log is never retired |
| `replicate` hung on a stopped fleet whose drains had overlapped | Outstanding offers kept the permit in the sealed roots |

The first has a small fix. The other two are regressions that follow from the design: a put in flight can be excluded only by replacing the head, which no replica does in a stopped fleet or for a damaged key.

## Decision

No head saves a write while writes have records. Every such write then has one commit path, and the registration waits for open logs alone.

- **Cost:** the second row of the first table. On 16 real replicas the handoff p99 was 117 to 122 ms without head writes, against 90 and 96. A takeover also answers no resend before its head put.
- Heads of 0.3.0 can have records, so the code that carries them stays. `HistorySettings.savesRecordsInHeads` lets the simulator produce such heads; no flag or builder sets it.
- A fenced process of 0.3.0 can still save a head write late, which is a known issue.
- [Early ends](early-end.md) have since won the time of a planned handoff back. For that of a crash, a registration could replace the heads of ended rounds with a mark.

## Wrong guesses

- That reserved rounds would replace head writes, since both wait for two puts. The draining holder pays for all head puts, and reserves none once its deadline is near.
- That it suffices to wait for the sealed logs. A fenced replica can also begin a new takeover long after the registration.
