# A promotion lacked a write that a delayed head put had saved

**Found by** the project's own model, which exempted it, and then shown on real processes by an independent tester, a model.

**Symptom.** A takeover's head put with a waiting write was delayed, its replica was sealed, and a standby registered and copied the key. The put then landed, and the client got `saved`.
The promoted cluster lacked the write, with `lossless true` or with a cut after the write. Where a promotion did copy such a head, the standby's history lacked the record.

**Cause.** The replica that put the head decided whether a standby exists. The registration waited only for open logs, but a head put needs no open log.

**Fix.** [No head saves a write while the history is on](../../../decisions/ownership/head-writes-and-history.md). A first fix with permits failed.

**Tests.** `ArchiveScenarioTest.savesNoRecordedWriteInHead`, which fails under `MUTANT_HEAD_SAVES_WRITES`. `standby.pml` has neither its exemption nor its assumption any more.
