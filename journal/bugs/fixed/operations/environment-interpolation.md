# A `$` in an environment variable changed a token

Found by the client tester, a model.

**Symptom.** A token with `$$` got 401, and `${abcdef}` became no token.

**Cause.** The variables are picocli's default values, which it interpolates.

**Fix.** `EnvironmentDefaults` escapes each `$`.

**Cost.** None.

**Test.** `MainTest.interpolatesNothingInEnvironmentValue`
