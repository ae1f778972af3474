# A null price was refused

- **Found by** the client tester, a model.
- **Symptom.** `"unit_prices": {"a": 1, "b": null}` got 400, although a null member counts as absent. After an `add` of `"10.50"`, the condition `"equals": "10.50"` got 409.
- **Cause.** `InvoiceJson` read every member of the map, as the import did for `meters`. `add` stores `"10.5"`, and two strings compare as text.
- **Fix.** Both maps skip null members. `equals` is unchanged, and docs/http.md now states its rule: an entry does not record that `add` wrote it, so comparing strings as decimals would equate the versions `"1.10"` and `"1.1"`.
- **Cost.** None.
- **Tests.** `InvoiceJsonTest.treatsNullPriceAsAbsent`, `ImportCommandTest.treatsNullMeterAsAbsent`.
