# `resume --url --except DAMAGED` resumed nothing

Found by the tools tester, a model.

**Symptom.** Exit code 1 with a 503, and every organization stayed paused.

**Cause.** The check that an excluded name exists expected the code `corrupt_state`, which HTTP reports as `unavailable`.

**Fix.** After that answer it searches the fleet listing. Accepting the answer alone would let a misspelled name pass under overload.

**Cost.** One listing for each unreadable exception.

**Test.** `ResumeCommandTest.resumesTheOthersThroughHttpIfAnExcludedOrganizationIsDamaged`
