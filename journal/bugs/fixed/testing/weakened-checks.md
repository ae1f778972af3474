# Checks that had been weakened

**Found by** a review of the test history, by a model. The restored forms pass with no change of the product, so they cost only test time.

| Check | Weakened form | Now |
| --- | --- | --- |
| Promise 5 in seeds with a blocking command | The probe began 15 to 30 s late, and so did the deadlines of jobs and erasures | 10 s after the last blocked process resumes |
| The deadline of jobs | Extended by each saved write | 20 s with the default state limits |
| `LargeFleetScenarioTest` | No check of late offers after a mass failure; no slow older member | Both are checked |
| Golden buckets | Those of two builds were deleted | Restored |
| `AgedUsageTest`, `MemoryBoundTest` | A first invoice of 5 events; a pause after each large write | 41 events; no pauses |
| The fleet's `pause` | Another replica each time: first-second p99 of 1.4 to 1.6 s | `repeated-pause` as well: 3.3 to 3.5 s |
| A full heap | Deleted with the heap monitor | `FullHeapScenarioTest`: every write is saved within 10 s while the holder collects continuously |

Three assertions of `LargeFleetScenarioTest` were about mechanisms that no longer exist, and stay removed: the withdrawal of a slow joiner, groups of over 7 credits, and no
prefetch while many replicas are silent.

A later review, by another model, covered the checks that changed with the [refusal to void](../../open/void-of-unanswered-invoice.md):

| Check | Weakened form | Now |
| --- | --- | --- |
| `HistoryChecker` | Any `void` could get `confirmation_required` | Only after a saved `declined` of that invoice. Mutant `void-always-requires-confirmation` |
| The simulator's late payments | No unanswered invoice was voided any more, so none was paid late | A confirmed `void` precedes some late answers. Mutant `late-payment-of-void-invoice-is-dropped` |

A third review, by a model that wrote none of the changes, covered six more. The restored forms pass with no change of the product.

| Check | Finding | Now |
| --- | --- | --- |
| The acceptance `Checker` | Organizations with a settlement were not replayed, so a wrong number, total or status passed | `InvoiceModel` has settlements. Four new defects in `CheckerTest` |
| `deletesMergeOutputsOfUnloadedState` | Garbage could be deleted 10 s late. The old assertion was wrong, since it counted an output that awaits its checkpoint | Each unreachable page must be published |
| `ClockStepScenarioTest` | The two cases no longer stepped the holder's clock alone | Both forms |
| `StreamScenarioTest` | One test no longer counted the slots, and one had only the case with an extra tombstone | Exact counts, and both cases |
| `UnloadedKeyScenarioTest.skipTime` | As strict. A step of the wall clocks must not expire ids, and `ClusterClockTest` covers elapsed time | Unchanged |
| `AdmissionScenarioTest`, the last second | The same bound and load as at 0ae465f | Unchanged |

A fourth review, by a model that wrote none of the tests, covered every test and checker that had lost lines since 0ae465f. The restored forms pass with no change of the product.

| Check | Finding | Now |
| --- | --- | --- |
| `OwnerReadScenarioTest`, `StaleDuplicateScenarioTest` | An explicit seal had shortened the pause | Both pauses. After the long one, the holder loads no page |
| `keepsSlowJoinerDuringMassRecovery` | The fleet had become 61 s older | Both ages |
| `BlockingFaults` | The wait for a stable period did not check the number of blocked holders, so it had no bound | It checks that number |
| `InvoiceModel` | Any `settle` could get `invalid_status`, and the next `collect` any webhook id | A rejection needs the provider's answer or a plausible deadline, and a new id its decline. Five new defects in `CheckerTest` |
| `SlowLinkTransferTest` | A key size had been dropped after it failed | [An expected failure](../operations/export-fails-on-slow-link.md), the exception in this table |
| The simulator's latency after the faults | At most 1 s, the documented tolerance | Unchanged |
| `OutboxIsolationTest`, `MemoryBoundTest`, `StoreAudit` | They follow the slots of one key, the release of expired calls, placeholders and trims, and are as exact | Unchanged |
