# Prices without `usage_before_millis` were ignored

A tester's lead, reproduced by a developer; each, a model.

**Symptom.** A Java client's invoice with a price for 9 unbilled units was saved with a total of 0, and such a job was accepted. The usage stayed unbilled. HTTP always sets the field.

**Cause.** Only the field's presence selects usage, also in a job, whose runs overwrite its value.

**Fix.** The holder refuses such a request, after the lookup of its id, so the retry of a saved one is a duplicate. A stored job still runs, and can be put with the same invoice. Billing its usage instead would have charged customers at an upgrade.

**Cost.** A caller that passed unused prices on purpose must omit them. A holder of 0ae465f still accepts them.

**Test.** `LedgerValuesTest.refusesUnitPricesWithoutPeriodEnd`
