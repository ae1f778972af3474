# Wrong tokens were not logged

Found by a reviewer, a model.

**Symptom.** 200 requests with a wrong token logged nothing.

**Cause.** Neither port logged a refusal.

**Fix.** Both do, at most every 5 s.

**Cost.** None.

**Test.** `RefusalLogTest`
