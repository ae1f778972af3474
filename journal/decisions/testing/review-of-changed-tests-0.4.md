# Review of the tests that changed for 0.4

A fault test must not change so that it passes, and its replacement must be as strict. This review covers each existing test, checker, model and mutant that changed from c0f3bc44 to 0c516d72.
The reviewer is a model that wrote none of the changes. It read the differences, and ran only [some mutants](#mutants-that-were-run).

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
