# An import wrote tiers and messages into a cluster at feature level 2

Suspected by an independent tester, a model.

**Symptom.** An export with a tiered job was imported beside a replica of 0.2.0, which does not know tiers. There the job failed with `invalid`, and created no invoice.

**Cause.** Requests and migration files check the feature level, but an export's entries were copied unchecked.

**Fix.** Below level 3, `import` refuses each organization that has messages, their receipts or a tiered job, and names `orgledger migrate`. The same command imports them afterwards.

**Rejected.** Comparing the levels of the two clusters would also refuse the exports that have no such content, which are the only way back after a rise.

**Test.** `ImportLevelTest`.
