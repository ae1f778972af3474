# A usage error printed a secret

Found by the tools tester, a model.

**Symptom.** `--api-tokn SECRET` printed both words.

**Cause.** picocli lists all unmatched arguments.

**Fix.** The error names only the first unknown flag.

**Cost.** None.

**Test.** `MainTest.omitsValueOfUnknownFlagFromUsageError`
