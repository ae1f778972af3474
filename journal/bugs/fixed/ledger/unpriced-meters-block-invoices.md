# Many meters made every invoice too large

Found by the billing tester and the stress tester, each, a model.

**Symptom.** With 9,000 meters of 120-byte names, not even one meter could be billed.

**Cause.** `unpriced_meters` counted toward the 1 MB that keeps an invoice within a command's result.

**Fix.** The stored invoice lists all of them, outside that limit. Only a command's result omits those that do not fit, and counts
them. Truncating the stored list would have broken the promise that unbilled meters are listed.

**Cost.** An invoice can have 3.6 MB. A holder of 0ae465f refuses to change such an invoice, with `limit_exceeded`.

**Test.** `LedgerValuesTest.billsOneMeterBesideMegabytesOfUnpricedNames`
