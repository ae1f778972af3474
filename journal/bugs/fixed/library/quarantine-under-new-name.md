# An item under a command's new name did not stop 0ae465f

A tester's lead, reproduced by a developer; each, a model.

**Symptom.** After `quarantine add invoice.collect_or_resend` and a rollback, `collect` answered 200.

**Cause.** 0ae465f runs it as `invoice.collect`, and knows no other name.

**Fix.** For a ledger command, `quarantine add` and `release` include its aliases.

**Cost.** Such a command takes two items. The watchdog and the library's `Quarantine` still store one name.

**Test.** `QuarantineCommandTest.addsAndReleasesRenamedCommandUnderItsFormerNameToo`
