# Recoveries in one simulation

## Problem

Most losses and double charges of release 0.3.0 needed two features. No simulation ran replicas after a promotion or an accepted zonal loss: `StandbySimulation` only inspects the promoted bucket, and the store audit counts a dropped write as a violation.

## Decision

`RecoverySimulation` gives each of three clusters a world of its own, and starts the next one on the objects of the promoted standby. One sequential caller, one feed consumer and one payment provider outlive them.
A sequential caller knows the exact balances and totals, so the checks need no audit. Exempting losses from the audit would have weakened every other seed. The price is that its only other faults are kills and drains.

Three parts are stand-ins, whose own code the seeds do not test: the steps of `zonal --accept-data-loss`, which block in real time; the monitor of due markers; and an uncopied import, for which a key is deleted from the standby.
The 24 seeds of CI took 22 to 41 s on three cores of a busy machine.

## What the seeds find

Each mutant removes one fix, and ran seeds 1 to 24 once, before the last two fixes under "New bugs". Those with a rule number are in `mutants.txt`, where CI runs them against a scenario. The others were edits for this table.

| Bug | Mutant | Failing seeds | First check to fail |
| --- | --- | --- | --- |
| A promotion fences, and then fails on damage | `rule56/fence-without-check` | 7 | The primary is fenced after a failure |
| A repeated promotion stays lossy | `rule56/primary-finishes-lossy-promotion` | 7 | Its report |
| A deleted manifest loses changes | `rule56/deleted-manifest-is-empty` | 2 | The feed, `fsck` |
| A lossless promotion lacks an import | `rule56/keys-are-not-compared` | **0** | |
| Versions repeat after an accepted loss | `rule64/MUTANT_ARCHIVE_BEFORE_ROOT` | 3 | The feed repeats a version |
| Jobs stop after it | `rule64/idle-before-root` | 2 | `fsck` |
| The same, after a handoff | `rule64/MUTANT_ACKNOWLEDGE_BEFORE_ROOT` | **0** | |
| Numbers repeat after it | `LossEpoch.raiseEpoch` works only in a promotion | 15 | A number names two, or a wrong payment |
| An invoice is paid for more than its charge | `raiseEpoch` ignores `mayHaveDelivered` | 9 | The paid total |
| New transfers are never credited | `MessageTable` skips no sequences | 13 | A transfer stays pending |
| A transfer number names two | `Transfers` skips no numbers | 22 | That number |
| The same, after an erasure | `LedgerCounters` omits them | 23 | That number |
| An incomplete promotion corrupts the history | `IncompleteKeys` removes nothing | 11 | The feed repeats a version |
| The feed takes a cursor past the cut | `ClusterCursor` ignores the cut | 21 | The feed repeats a version |
| A restore forgets a payment | `CollectedInvoices` ignores `pay` | 15 | The paid invoices |

These bugs are out of its reach, and have only their own tests:

- The code of commands and of an embedded replica: the timeouts of `promote`, the start of a replaced primary, `init`, exports and imports.
- Head writes, which are now off with the history.
- A restore beyond the memory limit, a fenced holder's duplicate, and a rejection that a restore undoes.
- Restores of edited jobs, resent collections and changing prices. `RestoreTwinTest` has seeds for those; they were not run with mutants for this table.

So the seeds find most of the bugs of lost identifiers, about a third of those of promotions, and one of those of restores.

## New bugs

Sweeps of about 500 seeds found three: [a member behind the fence](../../bugs/fixed/operations/late-member-fails-promotion.md), [a copy of dropped writes](../../bugs/fixed/commit/standby-copies-dropped-writes.md), and [a transfer that stayed pending](../../bugs/fixed/commit/accepted-loss-leaves-transfer-pending.md).
A first version also damaged the runs of the standby's archive. `promote` reported no loss, and reads of that history then failed. That is a [stated limit](../state/verified-promotion.md#open) of its check, so the seeds now damage only manifests and the inbox.
