# A corrected id counted as already imported

Found by the tools tester, a model.

**Symptom.** A file with `2026.10` in place of `2026.1` exited with 0, and changed nothing.

**Cause.** The content hash normalizes every numeric string.

**Fix.** `SpellingHash` adds the exact text of ids, descriptions and the application's values. The earlier hash is still accepted
for keys that have it.

**Cost.** The earlier release reports a conflict when it repeats a migration of this one. Keys that it imported keep the
ambiguity.

**Test.** `ImportCommandTest.distinguishesIdsThatAreEqualAsNumbers`
