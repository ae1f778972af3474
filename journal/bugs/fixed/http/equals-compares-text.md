# `equals` failed on a value from the Java client

Found by the library tester, a model.

**Symptom.** A condition with the very value that a read had returned got 409.

**Cause.** Values were compared as text, but only HTTP writes them canonically.

**Fix.** Texts that differ are compared by `JsonFingerprint`. Normalizing at the write would have left stored values wrong.

**Cost.** A failing condition parses both values.

**Test.** `LedgerValuesTest.comparesJsonValuesAndNotTheirSpelling`
