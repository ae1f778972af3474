# A failed `equals` quarantined all transactions of an organization

Found by the tester of clients, a model.

**Symptom.** A stale `equals` on an entry with 8 MB of numbers blocked the protocol thread for over a second.

**Cause.** The [comparison by value](equals-compares-text.md) parsed both sides twice, and `BigDecimal.stripTrailingZeros`
divides once for each zero.

**Fix.** Numbers are normalized as text, in the one pass that also validates. The entry is read only as far as the condition has
values, so the request bounds the work.

**Cost.** None.

**Test.** `JsonFingerprintTest`, which bounds the allocation, since that does not depend on the machine.
