# A scraper needed the token that can write

Found by a reviewer, a model.

**Symptom.** `/metrics` accepted only tokens that can also void invoices.

**Cause.** There was no token with fewer rights.

**Fix.** `--metrics-token`. Making the route public would have broken the promise that it needs a token.

**Cost.** One more flag.

**Test.** `LedgerServerTest.letsMetricsTokenReadOnlyMetrics`
