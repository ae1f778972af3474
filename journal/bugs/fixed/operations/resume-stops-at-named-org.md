# `resume --url ORG...` stopped at the first unreadable organization

**Found by** the tools tester, a model. With one damaged head among ten named organizations, eight intact ones stayed paused, and no totals were printed.

**Cause.** The read that checks each name threw out of the loop.

**Fix.** It counts in `failed_orgs`, like a failed write, and the loop continues.

**Test.** `ResumeCommandTest.resumesTheOthersThroughHttpIfANamedOrganizationIsDamaged`.
