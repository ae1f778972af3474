# A feed consumer lacked the changes before a dropped erasure

Found by an independent tester, a model, on real processes, as a regression of the [erasure markers](feed-returns-erased-content.md).

**Symptom.** A consumer polled just after an erasure, and `promote --primary-lost` then dropped that erasure. The organization had versions 1 to 6 again. The cursor continued with 200, and the consumer got only version 6.

**Cause.** The marker hid records before the standby's cut, and the cursor passed them. It did not record that it depended on a write after its own position.
The same held for a manifest's pending erasures. A consumer that had deleted its copy on an `erased` change was told only to rewind to the cut.

**Fix.** The cursor has the time of the latest erasure that it depends on: one that hid a record, or that it returned. A successor whose cut is earlier answers 410, and tells the consumer to read the feed again and skip the versions that it has.

| Other option | Why not |
| --- | --- |
| Rewind to the first omitted record | That time only falls over a cursor's life. The consumer would delete changes that the retention no longer has |
| End the page before a hidden record until the standby has the erasure | The feed would stop while `replicate` is down |
| Also record the latest applied erasure in the manifest | Built, but its mutant survived: no record is removed before every standby has the erasure (rule 55) |
| Put the marker once the standby has the erasure | The erasure's answer would wait for the other region |

**Cost.** A cursor is up to 11 characters longer after its first erasure. After such a promotion the consumer reads all retained changes, also if `--allow-incomplete` has moved the cut before an erasure that it kept.

**Left.** Below feature level 4 a cursor lacks the time, since 0.3.0 must decode it. There are no markers then, so only an erasure that has reached the archive matters, as in 0.3.0.

**Tests.** `LostErasureScenarioTest`, with the mutants `rule63/lost-erasure-*`, and `ClusterCursorTest`. The consumer of `CombinedRecoveryScenarioTest` follows the new instruction.
