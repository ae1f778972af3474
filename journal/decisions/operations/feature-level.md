# One feature level, and how it rises

## Problem

Release 0.3.0 changes stored and sent data that 0.2.0 would drop or misread, and a rolling upgrade and a rollback must both work.
Earlier changes each had a negotiation of their own: trims asked every member, exports read every member object, and jobs were encoded so
that an old holder would fail on them. Each left a known issue for the old replica that joined at the wrong moment.

The old build is fixed. It reads `cluster` at its start, and only warns if a later poll cannot decode it. A process that has read `cluster`
can be paused for any time, and then joins under a name that nobody knows yet. An `import` is no member at all.

## Keeping 0.2.0 away from level 3

The options were compared on paper; only the last was built.

| Option | Why not, or why |
| --- | --- |
| Rise when every member of the view supports it | Views differ, and the paused starter and the import are in none |
| Fence first, and then rise | The same two escape the fence, and would then decode everything |
| Rotate the peer keys | Closes every connection of the fleet, and does nothing about the store |
| Wrap messages of level 3 in a new envelope | The transport chooses connections by the envelope's fields |
| **Make everything of level 3 undecodable for 0.2.0** | Needs no knowledge of who runs. The fence is then only for availability |

That is safety rule 38:

- At level 3, `cluster`, heads, roots and segments have frames of version 3. Release 0.2.0 reports such an object as unreadable, and never overwrites it.
  Pages and runs keep version 2, since only those objects lead to them.
- An ownership message moves its sequence number to a new field. The duplicate filter of 0.2.0 drops every message with sequence number 0.
- A process learns the level before it gets data of that level: each peer message carries it, and a frame of a higher version makes
  `FeatureLevelStore` read `cluster` first. The version byte alone would let one damaged byte raise the level.

Without the last part, a successor that has not polled yet carries data of level 3 into a head of version 2. `model/level.pml` has an old process that is
never fenced, and passes with 1,003,574 states; each of its five mutants fails. `FeatureLevelAudit` checks the rule at each put of three in seven simulator
seeds. Two of those run replicas that imitate 0.2.0, and one rises while they run, in a process that may crash.

The fence rewrites their generation objects and seals their logs, so they exit. Every replica also fences a member below the level when it first sees one.
Gossip of 0.2.0 is ignored at level 3, because it reports each member whose root it cannot decode as leaving, which makes that member give up its keys.

Java clients never read the store, and their protocol has not changed, so those of 0.2.0 work at both levels.

## When it rises

| Option | Why not, or why |
| --- | --- |
| Only by a command | The fixes would not be the default |
| As soon as the last old replica has left | A deploy that is found faulty an hour later could not be rolled back |
| A timer in each replica | Replicas are redeployed several times a day, so it would never expire |
| **24 hours after a time in `cluster`** | Any replica sets that time when all live members allow the rise, and clears it when one does not |

A rollback with a stop leaves no replica that could clear the time. A starting process therefore clears it if all member objects are of 0.2.0.
The delay ends by the earlier of the host's and the store's clock. Both jumping ahead shorten only the time for a rollback.

`--hold-feature-level` is in the member object, and not in `cluster`, so it ends with the deploy that has it.

## Releases before 0.2.0

A cluster that only they have run is refused while one of them runs, and otherwise rises when it is opened, as format 1 did. That opening deletes `clock`,
which lags after a rollback from 0.2.0. One that joins a cluster of level 2 is fenced with an error in the new replicas' logs. Its own messages are fixed, and it
cannot be given a frame that 0.2.0 could still read, so only level 3 makes it exit at its start.

## Cost

A release string in each membership message, and 3 bytes in each message at level 3. At level 2 each replica reads `cluster` once more in 10 s, and reads each member
object of 0.2.0 once. At level 3 it reads only the member objects of members that have sent it nothing for a second.

## Wrong guesses

- That the rise needs two phases, with the fence before the level. A paused replica of this release is as late as a paused one of 0.2.0, so no code could have relied on the order.
- That a fenced replica of 0ae465f exits. It cannot authenticate to a new peer, takes itself for the smaller side of a partition, and waits unready.
- That a rise beside a running replica of 0.2.0 costs only that replica. In a fleet of two, the new one can lose the partition rule before its fence lands, and is then
  unavailable for over 10 s. `migrate` therefore refuses while such a replica answers challenges.

## Converting keys

Holders keep reading format 1 in place, so no upgrade waits for a conversion. Converting every entry at the takeover was rejected on paper: a key can have 256 MiB, and store reads
would still need the classifier. `orgledger migrate` does only what reading in place cannot: it [converts usage histories](../../bugs/fixed/ledger/format1-invoice-is-quarantined.md), applies
[an operator's declaration](../../bugs/fixed/operations/format1-entries-hidden.md), and reports. It writes through the holders, since a replica of its own would own keys whose commands it lacks.

The classifier is the package `format1`. The search for erasures of format 1 stays in `requestid` and `key`, which lie below and above that package.

## Level 4

The code had one step in mind, from 2 to 3. A second one showed five places that took "3" for "the latest".

| Place | What would have happened | Now |
| --- | --- | --- |
| Ownership messages | 0.3.0 would accept an offer with data of level 4 | They have a sequence field that it does not know |
| A pending rise | A rise to 3 that 0.3.0 had begun would end at 4, and fence 0.3.0 | The fence and the mark follow the stored level |
| The standby's registers | They put `cluster` in a frame of version 3, which lets 0.3.0 open it again | The frame has the record's level |
| A new standby | It had level 4, which a primary's replicas of 0.3.0 cannot read | It follows its primary's level |
| Secondary engines | Each had its own copy of the level, and only the primary one learns it from messages. They had existed only at the latest level | One copy for the process |

The simulator's audit of rule 38 then failed at seed 36. That was the audit's fault: it did not observe zonal buckets, which level 2 lacks, and so attributed a zonal write to the next root of any log.
