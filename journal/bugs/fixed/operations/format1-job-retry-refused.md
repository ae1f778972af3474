# The retry of a job that format 1 had saved got 400

**Found by** the tools tester, a model. 0ae465f has it too.

**Symptom.** c3e1efa saved an invoice job in `BTC`. After the upgrade, the retry under its `Idempotency-Key` got `invalid`, although the job existed.

**Cause.** The check for an ISO 4217 code is newer, and ran in the HTTP server, before the lookup of the request id.

**Fix.** Only the holder and `import` check it, as for invoices.

**Cost.** The rejection of an unknown currency is a saved write.

**Test.** `JobJsonTest`; `CollectionApiTest.refusesAnUnknownCurrency` still passes.
