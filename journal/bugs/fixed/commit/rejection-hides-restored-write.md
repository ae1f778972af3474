# A later rejection hid a write that a restore had brought back

Found by an independent tester, a model, on real processes.

**Symptom.** A restore undid a debit, and its resend got 409. A second restore returned to the debit. Its retry then got that 409, although the debit was applied, so a client could debit again with a new key.
If the resend had other content, the source answered the retry with 200, but an import of its export with `id_conflict`.

**Cause.** No restore frees the id of a rejection, so the id had two valid records. `IdMatcher.selectMatch` preferred the later one, and `RequestSpool` imported only that one.

**Fix.** The restore that brings the write back always has the rejection's version in its undone range. Such a rejection now loses to any equally good record, and is imported beside it.
To prefer every applied write would be wrong for an id that is used again after its window.

**Tests.** `RestoredRequestTest.answersRetryOfAppliedDebitWhoseResendWasRejected` and `importsAppliedDebitBesideRejectedResend`.
