# A later rejection hides a write that a restore has brought back (open)

Found by an independent tester, a model, on real processes.

**Symptom.** A restore undoes a debit, and its resend gets 409. A second restore returns to the debit. Its retry then gets that 409, although the debit is applied, so a client may debit again with a new key.
If the resend had other content, the source answers the retry with 200, but an import of its export with `id_conflict`.

**Cause, from reading.** No restore undoes a rejection, so the id has two live records. `IdMatcher.selectMatch` prefers the later one, and `RequestSpool` imports only that one.

**Design, not tried.** Prefer an applied write to a rejection in both. An id that is used again after its window must still get its latest record.

**Test.** `RestoredRequestTest.answersRetryOfAppliedDebitWhoseResendWasRejected` is expected to fail.
