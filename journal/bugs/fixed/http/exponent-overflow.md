# An exponent near 2^31 got 500

- **Found by** the client tester, a model.
- **Symptom.** A put of `12e2147483647` got 500 `unknown`.
- **Cause.** Its canonical text has the exponent 2^31, which `BigDecimal` formats but does not parse.
- **Fix.** The parser refuses it with 400, like any exponent out of range.
- **Cost.** None.
- **Test.** `JsonFieldsTest.refusesANumberWhoseCanonicalExponentOverflows`.
