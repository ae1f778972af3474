# `equals` compared a long exponent as text

- **Found by** a model that read `JsonFingerprint`.
- **Symptom.** Through the Java API, `[1e0000000000000000000002]` did not equal `[100]`, so a true condition failed.
- **Cause.** An exponent of over 18 characters, with its sign and leading zeros, was hashed as written.
- **Fix.** The position of the decimal point is added to the exponent's digits, at any length, and the canonical sum is hashed. Removing only the zeros would leave
  `10e999999999999999999` different from `1e1000000000000000000`.
- **Cost.** A few allocations for each number with an exponent. Fingerprints are not stored.
- **Test.** `JsonFingerprintTest.comparesLongExponentsByValue`.
