# Permits for head writes

## Problem

A [head write](head-writes.md) is saved by a put that needs no open log. A fenced replica that knew of no standby could therefore save one at any later time, and [no standby got it](../../bugs/fixed/state/promotion-lacks-delayed-head-write.md).

## Options

`simulate --deploy 16 --restarts 12 --keys-per-replica 1500 --faults crash`, with seeds 21 to 23 and about 2,500 bracketed writes each. No write failed. Times are in ms.

| Option | Bracketed p99 | A crashed replica's keys, first second, p99 | Median drain, s |
| --- | --- | --- | --- |
| Head writes | 107; 98; 106 | 162; 193; 168 | 9.2; 5.1; 10.8 |
| None while the history is on | 138; 130; 132 | 235; 243; 257 | 8.3; 5.1; 8.3 |
| None, and every planned handoff reserves its round | 141; 110; 123 | 282; 250; 286 | 11.7; 10.0; 12.4 |

Both alternatives delete code, but cost 12 to 34 ms of the headline figure. So head writes stay. These ways to make them safe were considered, and only the last was built.

| Design | Judgement |
| --- | --- |
| Read the own root after the put | A round trip, which is half of the gain. The write still lands, and the next holder would confirm it as a duplicate |
| Read it beside the put | Proves nothing about a put that lands after the read |
| The registration replaces the heads of ended rounds | Stops the puts in flight, but the fenced replica reads the new head and puts again. A mark in the head would stop that, at the price of a tool that races with checkpoints and reserved rounds |
| **The ended round's log permits the write** | Chosen. No request is added, and no tool writes a head |

## Design

The permit is in the evidence that a takeover needs anyway: an offer, or a sealed root. A log has it in its root from its start, and keeps it there while an offer with a permit is outstanding.
So the stored root tells whether any head write can still follow a round of that log, whatever the successor knows.

- An open log revokes the permit once it knows of a standby, and only then acknowledges that standby.
- A sealed log keeps it until it is retired. By then every head that it permitted has been replaced.
- A drain revokes it in its last commit, so that a stopped fleet can still be replicated.
- A release that is read from an open log has no permit, because its holder has not counted it.

The field is positive, so a root or offer of 0.3.0 permits nothing.

## Cost

- Below feature level 4 there are no head writes while the history is on.
- A new standby waits for each sealed log to be retired. A damaged key in such a log blocks it until that key is repaired, and `replicate` names the log.
- A log puts one more root when it learns of a standby, or of its removal.

## Wrong guesses

- That reserved rounds would replace head writes, since both wait for two puts. The draining holder pays for all head puts, and reserves none once its deadline is near.
- That it suffices to wait for the sealed logs. A fenced replica can also begin a new takeover long after the registration.
