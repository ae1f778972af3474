# Review of the tests that changed for 0.4

A fault test must not change so that it passes, and its replacement must be as strict. This review covers each existing test, checker, model and mutant that changed from c0f3bc44 to 0c516d72.
The reviewer is a model that wrote none of the changes. It read the differences, and ran only [some mutants](#mutants-that-were-run).
Later reviews follow, and [one table](#still-weaker-at-the-release) has what is still weaker at the release.

No test file and no test case was deleted without a replacement, also not with the old store client (6c0bc691). de4acb6c changed no existing test.

## Weaker

| Test | Commit | Change | What it now misses | What would restore it |
| --- | --- | --- | --- | --- |
| `StoreAudit`, rule 34, on trails of real processes | 21905c12 | The check that a reserved round starts after the release is skipped, for every handoff and at every feature level | A reserved round that starts while its predecessor still serves, unless a write of the predecessor then lands. Nothing replaces the check: the acquire is not compared with the saved version. Below level 4 no early end is legal, so the exemption is wider than rule 65 | Keep the check below level 4. Require the first range of the reserved round to continue the saved version |
| `StoreAudit`, rule 2, on trails of real processes | 21905c12 | The head's `precedes_release` counts as the end of the round before | A takeover that sets the flag wrongly, or below level 4, and so skips the release or seal, unless a write is lost or lands late in that run. The product under test supplies its own exemption. `AuditCheckTest` has no case for either exemption | Refuse the flag below level 4. Require the release or a seal of the earlier log later in the trail |
| `JobUndoTest.runsEditedJobThatWasCreatedLongAfterAnImport` | 0b4342e1 | It was an expected failure. It passes with another workload: the job is now created outside the pause | The original sequence, a job that is created, due and edited in one pause a year after the import, still gets a needless `confirmation_required`. It bills nothing twice. The [bug](../../bugs/fixed/ledger/paused-edit-fails-job-after-old-import.md) and `backup/README.md` state this, but it is no known issue | The original sequence as an expected failure |
| `HedgingScenarioTest.hedgesReleaseAtOnceOnlyIfWriteWaits`, `StageTimingScenarioTest.showsWaitForHandoff` | 21905c12 | Both are fixed at feature level 3 | At level 4, a release that is not hedged while a write waits for it, or a wrong `KEY_WAIT`. A key with an unsaved write still waits there. Both defects affect only latency or its report | A case at level 4 with an unsaved write, as in `HeadWriteScenarioTest` |
| `WeightControllerTest.keepsWeightUnlessPeersCanTakeTheKeys` | e593e95c | Two overloaded peers of eight are replaced by 25 claims among 100 members | Simultaneous reductions beside overloaded peers that advertise no claim, such as those of 0.3.0. That guard was removed deliberately, and the test has no case for such peers | A case with peers of 0.3.0 |
| `benchmarks/fleet-faults.txt` | 2604ac40 | The pause lasts 12 s instead of 30, and one machine is cut off instead of three replicas. It has more restarts, and a slow shard | Defects that need the longer pause. The file has no assertion, but its runs are not comparable with those of earlier releases | The 30 s pause and the three machines, both restored since |

## Justified by a deliberate change of behavior

| Test | Commit | Change and reason |
| --- | --- | --- |
| `StoreAudit` in the simulator | 21905c12 | An [early offer](../ownership/early-end.md) ends the round. The audit sees every offer, requires its acquire and writes to be saved, and rejects any later write. It ignores the head's flag. Only `EarlyEndScenarioTest` checks that no such offer is sent below level 4 |
| Mutants `rule3/offer-before-release`, `rule34/reserved-offer-before-release` | 21905c12 | They clear the new flag, and expect the same violations. With the flag, rule 65 catches both |
| `HeadWriteScenarioTest.savesWriteThatWaitedForReleaseWithoutCommit` | 21905c12 | It holds a commit, so that the key still waits for its release. The assertions are the same |
| `WithdrawalControllerTest` | e593e95c, d5c0e57d | The bounds are those of the [yield rule](../ownership/yielding.md): a predicted load of 75% in place of a present one of 70%, and a return above 80% in place of 75%, or at a fifth of the weight in place of a quarter. The return is tested on both sides of each bound |
| `WeightControllerTest`, other cases | e593e95c | The shed share that prevents a reduction is a fifth in place of an eighth |
| `RestoredInvoiceNumberTest` | 0b4342e1 | An import into a cluster with saved writes is [refused](../../bugs/fixed/operations/write-before-restore-repeats-numbers.md), so the expected failure became a test of that refusal. Two merges go through an empty location, with the same assertions |
| `RestorationTest.collectedInvoiceIsKeptAndItsEventsAreBilledOnce` | 4e5c76fa | The listing has the restore's adjustment, without an id |
| `S3ResponseTest`, two cases with expired puts | 9b94708f | An answered put precedes each burst, since a stalled shard now gets few puts. The counts and bounds are the same |
| `PeerKeysTest`, two cases | 8939f89b | A replica lists the keys at its start, so the key under test is published after that listing |
| `StallGateTest`, and the case of a stalled shard in `S3ResponseTest` | fc4e72c0 | A first attempt now passes to a stalled shard, so both repeat their requests, which are still held back. The assertions are the same, and a new case bounds the first attempts |
| `SweepSource` | 2604ac40 | The first write to every key pauses later, which raises the load |

## As strict or stricter

| Test | Commit | Change |
| --- | --- | --- |
| `model/reserved.pml` | 21905c12 | Only further steps and three mutants. No assertion or bound changed |
| Mutant `rule53/import-without-copy-request` | 4df02ce5 | The same edit, with a scripted scenario. `PromotionScenarioTest.promotesAtConsistentCut` no longer catches it |
| Three mutants that forge an `EndedRound` | 7db68c06 | A further constructor argument |
| `FaultInjector` | e593e95c | It draws from the same four load classes, so the seeds keep their faults. It never invents the new `IMPAIRED` and `STARVED` |
| `PreviousReleaseStore` | 720de0da | It no longer changes a checksum's byte in the history, which [tested nothing](../../bugs/fixed/testing/simulated-release-damages-history.md) |
| `InvoiceEventListingTest` | 4e5c76fa | It runs at levels 3 and 4, and accepts a refusal in only one case, at level 3 |
| `RestorationTest.repeatedInvoiceOmitsResentEventOfKeptInvoice` | 4e5c76fa | The original case, four more, and further assertions |
| `EventFloodTest` | 5d941d32 | A read's answer must have its organization. It could never have `saved` |
| `AzureDialectTest`, `SoftDeletionTest`, `S3ResponseTest`, `DirectoryBucketTest` | 6c0bc691 | Other types and names |
| `SweepSourceTest`, `EmulatorProcess`, `ArchiveFixture`, `JobState`, `SimulatedNetwork` | Several | Support for new cases |
| `ArchiveFaultScenarioTest`, `ClusterCursorTest`, `ErasedRecordTest`, `HealthTest`, `HistoryGapScenarioTest`, `ImportedHistoryTest`, `IncompleteRecordTest`, `MalformedPropertiesTest`, `MarkerProblemTest`, `MessageBacklogScenarioTest`, `RestoredRequestTest`, `SmallFleetTest` | Several | `@ExpectedFailure` is removed from unchanged cases |

## Mutants that were run

At a121e483, without the production invariants. For the last column, the simulator's audit saw no offers, like that of a trail.

| Mutant | With offers | Without offers |
| --- | --- | --- |
| `rule3/offer-before-release` | Rule 2 | Rule 2 |
| The same with the flag | Rule 65 | Rule 65 |
| `rule34/reserved-offer-before-release` | Rule 34 | Only promise 2, at a late write |
| The same with the flag | Rule 65 | Only promise 2, at a late write |
| Both mutants of rule 65 | Rule 65 | Rule 65 |

So a trail still shows these defects when a write is in flight. It no longer shows the wrong order by itself.

## Second review

Another model, which also wrote none of the changes, covered the table above, the older weakened tests of the audit, and the remaining removed lines from 9454e765 to 39132580.

### Restored

| Test | What was weaker | Now |
| --- | --- | --- |
| `StoreAudit`, rules 2 and 34 | The first two rows above | 4415620f has all four checks. Its bound of 32 batches for the release [failed a correct run](../../bugs/fixed/testing/early-end-audit-counts-batches.md), and is now the holder's second root |
| `JobUndoTest`, `HedgingScenarioTest`, `StageTimingScenarioTest` | The next two rows | The original sequence is an expected failure. The other two have a case at level 4 with an unsaved write |
| `SimulatedCluster`, store reads (13ab0f92) | Any read could be `unavailable` once a zonal bucket had had a put | Only if a zonal bucket has had a fault since the read began, or has lost data |
| `LedgerRun`, two slow clocks (fd3ce9a8) | A step excused the rejections of the whole run | Only those that end after it. The guarantees assume one right clock, and the exemption covers two codes, for times that both clocks showed as future |
| `StreamScenarioTest`, `ShardProbeTest` | Expected failures had become tests that assert the leftover object | Both are back beside those tests. The probe's object is a known issue |
| `FailoverClassLoadingTest` (c99514a6) | 60 classes | **Still 60.** A limit of 40 [failed in CI](../../bugs/fixed/testing/archive-poll-builds-descriptors.md) |
| The acceptance `EntryModel` | Any offset from 10^15 on, and it had no test | The offset is a millisecond within a second of the `promote` call. `PromotionCheckTest` has four wrong ones |
| `BlockedErasureScenarioTest` (53d41549) | Head puts failed only with the records in heads of 0.3.0 | Also with the default settings, after a crash and after a drain |
| `ReplicationScenarioTest` (53d41549) | Every case moved to the settings of 0.3.0, and `copiesKeysOfStoppedFleet` was deleted | `DefaultReplicationScenarioTest` repeats all with the defaults, and that case is back. The two other deleted cases tested a permit that no longer exists |
| The recovery simulation's `Accounts` (b4fb9fbe) | After one restore, any later one could be refused for a removed invoice | Only one whose target precedes the latest restore, as the refusal says |

### As strict

| Test | Reason |
| --- | --- |
| `HealthTest`, a hot key (e736f272) | It asserts that no trial seals the replica. The first trial is its precondition, and no promise bounds its time. The load now lasts 12 s after it, so never less than before |
| `HealthTest`, other cases | One has lost its `@ExpectedFailure`, and one expects the seal earlier |
| `PrimaryLossCheck` | It drops only answers above the cut's version, after checking that each ended after the cut. Their versions are reused, so no replay could include them. CI now runs both promotions (9ad83b7e) |
| The soak's `--transfers` | The flag only adds an application, and the workload only gained requests. The chaos and acceptance runs keep the defaults |
| Mutants with a scenario | Of 156, only two ever ran on random seeds: one of rule 7, and one of rule 40. The others were added with their scenario, so no detection was lost. Without their scenarios, seeds 349 and 6 still catch those two. Whether seeds would catch the other 154 was not tried |
| `LivenessCheck` (1ade3f81, fe5156d6) | With the default pages the deadlines are unchanged. On tiny pages the wait ends after 30 s without fewer id runs, and each segment keeps its 2 minutes. A timed-out write is excused only if a second one is refused at the key limit, for a key without a holder |
| `WarmUpTest` (ff873dc5) | The single key no longer exists: the warm-up repeats its failover until a key comes from the sealed log. The successor also gets keys by handoffs, so other causes are right |
| `StandbySimulation` | It only gained a check. The keys that it omits are those of interrupted imports |
| `model/standby.pml` | The exemption of a late write is gone from its assertion, with the head writes. `MUTANT_NO_HEAD_WRITE_SEARCH` went with them; `ReplicationScenarioTest` covers that search. Mutants must fail within a smaller bound. The full search keeps its bound |
| `model/restore.pml` | Outside a mutant and the new step, `held` is `version` and `own` is 0, so the old assertions are the same. It has one more |
| `model/check.sh` | The quick list grew from 28 searches to 237, and lost none. The full list lost only that mutant |
| `.ci/run` | The same checks and arguments on fewer cores each, and one more release |
| The rest of acceptance/ | Renamed flags of `promote`, and helpers that take a parameter |
| `FeatureLevelScenarioTest` | The same cases rise from level 2 to 4, and `FeatureLevel3ScenarioTest` repeats them from 3 |
| `ArchiveScenarioTest` | The one case with a record in a head needs the setting that creates it |
| `PastReadCheck`, `ArchiveCheck` | They use the time of the write, which the audit checks against the head. `PastReadCheck` has lost its exemption |
| Mutant `rule3/prefetch-without-later-records` | It now keeps the prefetched records and drops only the later ones, which is harder to detect |

### Still weaker

| Test | What it misses | Why it stays |
| --- | --- | --- |
| `WriterChoiceFleetTest`, a drain (6a508090) | A sum of 32 to 37 roots | The bound of 31 depended on the phase of the periodic roots: 8 of 10 seeds exceeded it before the change. The bound for each replica is derived, and also forbids a fallback |
| `WriterChoiceFleetTest`, a settled fleet (05f493b9) | A sum of 27 to 32 roots | A log in its own stream deliberately commits every 0.5 s. The new bound is the exact count for one stream, and the test also forbids any new grant |
| `IncompleteRecordTest` (39132580) | A large command that takes over 1 s | The same. The test is about change records |

## Third review

A third model, which wrote none of the changes, read each removed or changed line of the tests, checkers, models, mutants, CI scripts and user docs from 39132580 to 20dbcaf1.
No model search was run. The mutants whose edit or scenario had changed by f19795e8 were run, and are detected. One test file was deleted, `WrongStoreClockScenarioTest`; `ClockVoteScenarioTest` has its case, with a bound on both sides, and again as an expected failure.

### Made stricter, or an expected failure again

| Test or promise | What was weaker | Now |
| --- | --- | --- |
| The clock guarantee | It gained "and no wrong time has a majority". [A sequence](../../bugs/fixed/time/hosts-outvote-corrected-store.md) that passes at 39132580 fired a timer early while the store's clock was right | Restored for jobs. Stored times keep the condition |
| `PartitionTest` (9c06a3b4) | The loss "of one second" lasted 990 ms, and its known issue was removed. With 1,000 ms a replica is sealed | 1,000 ms is an expected failure and a known issue. 990 ms is a case of its own |
| `JobInvoiceTest`, two edits | The expected failure became a refusal at level 4, and the contract was removed, although level 3 has no such refusal | The original case is back at level 3, with a known issue |
| `LivenessCheck` (861556cb) | A withdrawn replica passed. Its 25 s were checked only after the waits for jobs and erasures, and any other reason for being unready then passed too | Such a replica must become ready, and each poll of those waits checks the deadline. That is still 10 s more than before: a withdrawal lasts 20 s by design. [Seed 1552](../../bugs/open/seeds-that-fail.md) exceeds it |
| `ClockStepTest` | The entry was enqueued after the step, and no longer before it | The case of 39132580 is back. An attempt during the step is an expected failure |

### Justified by a change of behavior, or as strict

| Test | Reason |
| --- | --- |
| `OutboxIsolationTest` | 2 s was the expected failure's wait. No attempt ends in this test, so 20 s detects the same defect. The case with exact counts now sets the limit, because the default one grows by an attempt a second. Both original forms passed in one run, but depend on real time. `DeliveryOverflowScenarioTest` has the defaults in virtual time |
| `MessageTest` | It is fixed at level 3, since level 4 no longer gives the refusal that it waits for. `MessageBacklogScenarioTest` has the window of level 4 |
| `MessageWorkload` | A third of the transfers skip 1,024 sequences, which reaches the new code. Their number and the checks are the same |
| `RevivedRunTest`, `RestoreTwinTest`, `RestorationTest` | Each job that a restore changes now needs a confirmation. So the case that billed without one is gone, and the twin test confirms the jobs whose runs cannot be billed twice. Its comparisons are the same. The changelog has the upgrade step |
| `ReferenceModel`, `ErasureScenarioTest`, `ErasureApiTest`, `LedgerServerTest` | An erased id with a timestamp is `rejected`. The model allows one status for each kind of id, with the same check of the version |
| The acceptance `Call`, `FleetRecording` | They count that rejection as a duplicate, so every check of a duplicate applies. They also accept the former status, which the row above does not |
| `ArchiveAudit` | A manifest may return to its copy only after a change that no replica has made. A catalog is read from its copy, which must have been equal. Deletions have two more conditions |
| `StoreAudit`, `EarlyEndAudit`, `SimulatedCluster`, `LedgerRun`, `Accounts`, `EntryModel` | The restorations of the second review. Each is stricter than at 39132580 |
| `message.pml`, `closure.pml`, `loss.pml` | Each earlier step is still possible, and each assertion remains. The new guards apply only after new steps |
| `StreamScenarioTest.sealsWithTombstonesOnlyAfterListing` | Under the same faults the seal now succeeds. The former assertions apply to a stream without reservations |
| `ServerClockTest` | A delayed response gives no time, in place of the host's. The changes of `TimeSourceTest` and `ClockStepScenarioTest` [were undone](#fourth-review) |
| Mutants | The edits follow the code, and the expected messages are the same. Two of rule 47 have a new scenario |
| `ReceiptErasureTest` | Its receiver gets an entry, without which it would store no receipts |
| The other erasure and standby tests | They lose their marks, and some also search compressed objects. `AzureDialectTest` expects a result in place of a failure for soft delete |
| Imports of format 1, `BucketTest`, `S3ResponseTest`, `EventSendersTest`, `CallbackFailureTest` | New flags and refusals, which have tests, and one input that is now valid |
| `FeedConsumer` (846236dd) | It follows the new instruction to read the feed again, and skips each version that it has once. It does not compare that version's content, nor check that the refusal was needed. Any other repetition still fails |
| `.ci/run` | The demo reaches MinIO through nginx. Three checks have fewer cores, and three are new |

The other promises that changed describe what was already so: the assumptions of an erasure's deadline, a delayed put, `events_rejected`, the reserved names, and gaps in invoice numbers after a loss.
The late expiry of records from before a stop of the fleet is a known issue without a test.

## Fourth review

A fourth model, which wrote none of the changes, read each removed or changed line of the tests, checkers and mutants from 20dbcaf1 to 9858d283. It ran nothing. No protocol model changed, and the ledger's tests only gained cases.
Most changes follow aced63d0, which removed part of the clock vote because it [ran jobs early](../../bugs/fixed/time/hosts-outvote-corrected-store.md).

| Test or promise | Against 20dbcaf1 | Against 39132580 and 9454e765 |
| --- | --- | --- |
| `ClockStepScenarioTest` | Weaker: a step of 10 minutes in place of a day, and a sole replica's timer waits for the correction | The same file |
| `TimeSourceTest` | Weaker: an interval in place of an exact time | Only further cases |
| `ClockStepTest` | The case that enqueues during the step is gone | The original case, and a new expected failure |
| `ClockVoteScenarioTest` | Weaker: seven passing cases became two expected failures of an [open bug](../../bugs/open/clock-step-delays-jobs.md). No case now steps the store back by 10 minutes, beside one or two replicas, or before a replacement of all, nor steps all hosts back | New. It has the workload of `WrongStoreClockScenarioTest`, with a stricter bound |
| Mutants `drifting-hosts-outvote-the-store`, `unconfirmed-hosts-outvote-the-store` | The same edits, with hosts that are behind, since those ahead can no longer win. The former scenarios remain as tests | New |
| `FailoverClassLoadingTest` | Weaker: the limit rose from 40 to 60 after a run had failed with 47. The forbidden classes are the same | The same limit |
| `ErasedResultImportTest` | Its import has `--allow-unverified`, which format 1 now needs | The same assertions |
| `LivenessCheck`, `PartitionTest`, `JobInvoiceTest` | Stricter: the restorations of the third review | As that review says |

**One promise is weaker than at 39132580 because the behavior is.** A stored time can err by more than `--max-clock-skew` if [a majority of the clocks is behind](../../bugs/fixed/time/slow-hosts-outvote-corrected-store.md). That has since been fixed, and the promise is that of 0.3.0 again.
The history's exception for damaged objects covers an erasure, as before, and now also the replacement of a manifest or catalog by its copy.

## Restored since

| Test | Now |
| --- | --- |
| `LivenessCheck` | The file of 9454e765. [An idle fleet ends a withdrawal](../../bugs/fixed/ownership/idle-replica-stays-unready.md) |
| `WeightControllerTest` | The guard is back below feature level 4, with the case of two overloaded peers among eight |
| `GracefulStopTest` | The bounds of 9454e765, on a stopwatch that omits the time for which the host stalls the process. The later assertion that the blocking query is still open is gone: the watchdog ends that query, and did so in 2 of 3 runs on overloaded cores |

The bounds of `WriterChoiceFleetTest`, `FailoverClassLoadingTest` and `WarmUpTest` are those of 9454e765: they were weakened before that release, and stay so.

The vote [no longer narrows the interval](../../bugs/fixed/time/slow-hosts-outvote-corrected-store.md), which changed `ClockVoteScenarioTest`. Two cases with a skew beyond the maximum are expected failures, and three others step by 10 minutes.
The mutant `drifting-hosts-outvote-the-store` is gone with the majority that it forged.

## Fifth review

A fifth model, which wrote none of the changes, read each removed or changed line of the tests, checkers, models and mutants from 5693a55b to 9ad37eca. No CI script changed, no test file was deleted, and the weaker changes are in [the last table](#still-weaker-at-the-release).

### As strict, or justified by a change of behavior

| Test | Reason |
| --- | --- |
| `StoreAudit`, zonal batches (01cdac0d) | It audits each batch of a segment, where it audited their sum. A batch that a root has no longer counts as only zonal, which was false |
| `ArchiveCheck` (c5799b94) | An exemption for one refusal of a read by time. The audit's own times must show that the record has expired, and a read by version must then return the same records. No wrong answer passes |
| `ZonalScenarioTest`, a slow store read (4bf60e5c) | The same two assertions in the other order, so that its mutant fails the expected one first |
| `LivenessCheck` | Stricter: the file of 9454e765 |
| `GracefulStopTest` | It has both bounds of 9454e765 again. The lost assertion checked a future that the watchdog fails after 1 s; the successor's thread stays blocked until the drain has been measured |
| `WeightControllerTest`, `Fleets`, `YieldRuleTest` | Two further cases, and an argument with the former behavior |
| `ArchiveScenarioTest` | It requires the same gap, and now also the two records before it |
| `ArchiveFaultScenarioTest.reportsProblemWhileClosedTimeDoesNotAdvance` | A failing large record no longer stops the closed time, so failing interval objects do. The assertions are the same, and `BlockedErasureScenarioTest` passes with the former fault |
| `LargeRecordEncodingTest` | Stricter: one copy in place of three. It compares 200 whole records in place of one value, though none as large |
| `RestorationTest`, `RestoredRequestTest`, `TransferExportTest`, `BlockedErasureScenarioTest`, `ZonalTransferLossScenarioTest` | Unchanged cases lose `@ExpectedFailure` |
| `ReplacedPrimaryTest` | The former expected failure passes, and must now name its cause. Its primary has run a replica, where it had only an import. The running replica is a new expected failure |
| `ErasedRecordTest`, `PausedImportTest`, `EventFloodTest`, `OutboxCausalityScenarioTest`, `ReplicationScenarioTest`, `StandbyScenario` | Another input type, or helpers with a parameter. The former cases keep their assertions |
| New `@ExpectedFailure` marks | All are on new cases, except the two of `ClockVoteScenarioTest` in the last table |
| Mutants of rules 6, 33, 34 and 64 | The edits follow the code. Those of rule 64 expect the wider check of every head |
| `model/loss.pml` | Two further steps, one assertion and two mutants |
| `MessageDeliveryScenarioTest`, `model/README.md`, from 39132580 to 5693a55b | One further case and an extracted helper. The README did not change |

`RandomResendTest` is new, and its author relaxed its oracle twice. It never lets the invoices bill a unit twice, and the final counts are exact.
Between those it accepts two delays: a credit may wait for a later period than any so far, and the usage of a voided invoice is billed as a whole, with its undone units, until such a credit.

### Safety rules that changed

| Rule | It had | Added by this review |
| --- | --- | --- |
| 64: checkpoints, reserved heads and releases wait for a root | `loss.pml`, the accepted losses of `RecoverySimulation`, the audit of every head, and two source mutants | The audit of a reserved round's start, which puts no head. The mutant `reserved-round-starts-before-root` fails it |
| 54: the progress names the uncopied imports | A scenario and a source mutant. No model had imports, and `StandbySimulation` excused the loss of any import | `model/import.pml` with four mutants. The simulation excuses only an import that no write of the cut follows |
| 56: the fence waits for the checks of all partitions; a stopped fleet waits for its standby | Scenarios or tests with emulators, and a source mutant of the first | Nothing. Neither has a model, random faults or an audit check |
| 52: the feed reads the erasures of late logs, [reverted later](../../bugs/open/feed-before-erasure-marker.md) | Scenarios and two source mutants | Nothing. No model or audit check changed with it |
| The clock vote | Scenarios, source mutants and the simulator's clock faults | Nothing. No model has clocks, and guarantees 1 to 4 use none |

### Promises that are weaker than at 9454e765

| Promise in `docs/guarantees.md` | Now | Cause |
| --- | --- | --- |
| No object has erased content after 2 minutes | It assumes a working store, undamaged objects, and enough CPU and heap. A delayed put can return a copy | 0.3.0 had the same limits |
| Every 4xx means that the request is not applied | Except `events_rejected` | The same |
| Invoice numbers have no gaps | Also except across an accepted data loss | The numbers skip a range, so that none is reused |
| A promotion loses nothing if the primary responds | It loses nothing or fails | It refuses where 0.3.0 lost writes |
| A damaged object is never overwritten | The history replaces damaged objects | An erasure must pass them, and a manifest returns to its copy |
| Jobs are late while the holder's clock and the store's disagree | Also while most peers object to both | The clock vote |
| No write fails in a rolling deploy | It links to the conditions | They are those of 0.3.0 |
| After an erasure, an earlier id gets the answer of a retry | It gets the error `erased` | It is still not applied |

Two costs are only in the topic's page: a stopped fleet does not start without its standby, and a zonal handoff waits for a root.

### Edited cases of the testers' scripts

The independent testers' scripts follow the procedures of 0.3.0, and are not in this repository. The edited cases ran at f2113960.

| Case | Edit | Verdict |
| --- | --- | --- |
| B6, a repeated promotion | The interrupted `promote` gets `--primary-lost` | As strict: only that flag still freezes the cut. It passes, and the second command's refusal names the frozen cut |
| B8, B9, B10, after a lossy promotion | `promote` gets `--primary-lost` | As strict: the flag selects the former default. They pass |
| G2, G8, a damaged history file and a deleted manifest | A manifest's `copy` does not count as a history file | As strict: the same object is damaged or deleted. Both pass, G8 because the feed responds with 503 |
| G10, U4, a sealed log of level 2 | They wait for level 3 or higher | As strict, since `migrate` now raises to 4. A cluster that stays at level 3 is not covered. Both pass |
| W15, a job id in an export of 0.1.0 | Only that export's `import` gets `--allow-unverified` | As strict. It passes |
| L3, restores | The shared restore step gets `--allow-unverified` | As strict: the case that expects a damaged export to be refused does not use that step. Two of its four cases **still show their bugs**, which are documented limits of the data of 0.1.0 |
| E6, versioning in MinIO | The replica gets `--allow-direct-minio` | Stricter than the unedited case now is: the start must be refused for the versioning. It passes |
| L1, a partial root put in MinIO | The same flag, for that script alone | As strict. It **still shows its bug**, a known issue |
| B13, B14 | Replaced by `tools/repro/delayed_head_write.py` | As strict: the same faults, and an acknowledged write must survive even if the primary lacks it. Both forms fail on 0.3.0 and pass now, where the held put saves no write |
| I4, U2 | Replaced by `tools/repro/restore_repeats_transfers.py` | As strict for the documented procedure. It has the erased receiver, the erased sender, the payout and the new sender, and compares balances and statuses. It fails on 0.3.0 and passes now. The former procedure is not tested |
| Y15, a past read after two kills | None; it ends with a harness error | Confirmed: no write is acknowledged before the successor's commit. That is no pass. `ArchiveScenarioTest.savesNoRecordedWriteInHead` covers the trigger, and `carriesRecordOfHeadIfSuccessorCrashesBeforeItsAcquire` the heads of 0.3.0. The mutant of each fails it |

### Known issues

Each entry was compared with the tests that are marked `@ExpectedFailure`. Those that only a benchmark shows were not measured again.
A standby's missing sweeps below level 4, and its stop at a damaged history file, had no such test and did not say so; `StandbyLimitScenarioTest` now has both. A sealed log's damaged run and a damaged manifest have none, and their entries now say so.
Where an entry lists several variants, its test often has only one. The two expected failures for tiny pages and budgets have no entry, since only the simulator has those settings.

## Still weaker at the release

| Test | Against | What it misses |
| --- | --- | --- |
| `StoreAudit`, an early end between two engines of one replica | 5693a55b, which rejected every such handoff | That an offer preceded the head. It still checks the level, the saved writes and the later release |
| `ClockVoteScenarioTest` | 5693a55b | Jobs no longer run on time while the store's clock, or also the holder's, is over 15 minutes ahead: five passing cases became two expected failures, and others step by 10 minutes. 0.3.0 stopped or ran early there |
| Clock mutants | 5693a55b | `drifting-hosts-outvote-the-store` is gone with its code, and the unconfirmed hosts' mutant is caught by a refusal in place of a wrong time. Two mutants are new |
| `ReservedRoundScenarioTest.movesKeyWithOneHeadPutForWhichNoWriteWaits` | 9454e765 | A wait of one regional put: the bound rose from 60 to 120 ms, since the release now waits for a root. The head put takes 500 ms, so a wait for it still fails |
| `GracefulStopTest` | 9454e765 | An overrun during which the host stalls the process |
| `WriterChoiceFleetTest`, `IncompleteRecordTest`, `FailoverClassLoadingTest` | Their first forms | [As before](#still-weaker) |
