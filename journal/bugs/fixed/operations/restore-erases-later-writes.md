# The restore procedure erased saved events

Found by the tools tester, a model.

**Symptom.** An organization was erased while the export ran. Erasing it again after the restore deleted five later events, whose
resends were `duplicate`, and changed its webhook ids: two charges.

**Cause.** The backup already had the erasure, and the manual asked for a new one.

**Fix.** The procedure repeats each erasure under its original `Idempotency-Key`, so the request ids in the backup decide. That
also gives the right erasure count after two erasures. No code changed. Ignoring the first new erasure of such an organization was
rejected: it cannot be told from a second erasure after the export, whose data would then stay.

**Cost.** The operator needs those keys, or compares `started_at`. A new key still erases.

**Test.** `RestoreProcedureTest.keepsTheWritesAfterAnErasureThatIsInTheBackup`, which checks the procedure and also passes on the
earlier code.
