# `"equals": null` failed beside `"exists": false`

Found by the billing tester, a model.

**Symptom.** A serializer that writes unset members as null got 409 for an absent entry.

**Cause.** Null is a JSON value, so it was compared.

**Fix.** It counts as absent where the entry must not exist, since no comparison can be meant there. Elsewhere it is still
compared: ignoring it could apply a write whose condition fails.

**Cost.** None.

**Test.** `EntriesApiTest.treatsNullEqualsAsAbsentOnlyWhereEntryMustNotExist`
