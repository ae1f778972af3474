# The retry of an imported id returned a value that no command had produced

Found by the library tester, a model.

**Symptom.** After `addRequestId`, a retry was a duplicate with the value `""`, or with a decoding error.

**Cause.** Such an id is stored with an empty result, which the caller's codec decoded.

**Fix.** A match of an id without content and result has the code `result_not_stored`, which callers already treat as having no value.

**Cost.** None.

**Test.** `ReusedIdImportTest.returnsNoValueForIdThatWasImportedWithoutResult`.
