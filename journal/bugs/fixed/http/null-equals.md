# `"equals": null` failed beside `"exists": false`

Found by the billing tester, a model.

**Symptom.** A serializer that writes unset members as null got 409 for an absent entry.

**Cause.** Null is a JSON value, so it was compared.

**Fix.** It counts as absent where the entry must not exist, since no comparison can be meant there. Elsewhere it is still
compared: ignoring it could apply a write whose condition fails.

**Failed attempt.** The HTTP server first dropped the member. That changed the request's hash, so a retry through a replica of 0ae465f got `id_conflict` although
it was saved, as the tools tester, a model, showed. The command now ignores it.

**Cost.** None.

**Test.** `EntriesApiTest.treatsNullEqualsAsAbsentOnlyWhereEntryMustNotExist` and `recognizesRetryWithNullEqualsThatEarlierReleaseEncoded`
