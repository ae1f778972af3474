# A replica started with a damaged quarantine, and ran its operations

Found by the tools tester, a model.

**Cause.** A damaged object left the last entries in force, and a starting replica has none.

**Fix.** The start waits, as it does if the object's GETs fail, and logs the remedy.

**Cost.** No replica starts until an operator deletes the object. Otherwise a blocking command could stop every holder, since no new entry can be stored either.

**Test.** `AuxiliaryObjectFaultTest.doesNotStartWithDamagedQuarantine`
