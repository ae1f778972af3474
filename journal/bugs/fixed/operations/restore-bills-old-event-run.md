# The restore procedure billed an old run of an `event` job twice

Found by the restore tester, a model.

**Symptom.** A run that was scheduled 40 days ago ran after the export. Repeated as an event, it got `outside_window`. The recreated invoice lacked it, and the next one billed it again.

**Cause.** A job adds usage at any past time, but an event must be within 35 days.

**Fix.** The manual dates such an event 34 days ago. An invoice whose period ends earlier still gets a lower total, so the manual also offsets any usage that an invoice lacks.

**Cost.** None.

**Test.** `RestoreProcedureTest.billsARunThatIsTooOldForAnEventOnce`, which covers the first rule
