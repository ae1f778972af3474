# A repeated restore of rejections was a conflict

Found by the tools tester, a model.

**Symptom.** Exit code 1 after an organization with only rejections had got a write.

**Cause.** Such a key stores no import hash, so that it stays vacant.

**Fix.** The import compares the rejections or, once they have expired, the vacant version.

**Cost.** It reads that key's request ids.

**Test.** `RestoreProcedureTest.repeatsTheRestoreOfRejectionsAfterAWrite`
