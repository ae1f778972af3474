# Paused keys left both gauges

Found by the tools tester, a model.

**Symptom.** A replica was killed during the first requests for 20 imported keys, and nothing counted them afterwards.

**Cause.** The marker was deleted before a log listed the key, and the monitor took a head with a log id as proof of a holder.

**Fix.** The holder deletes it once its acquire is saved. The monitor first queries the key, which gives it a holder.

**Cost.** A delete for each paused key in a crash recovery.

**Test.** `EmbeddedRestoreTest.keepsTheMarkerUntilALogListsTheKey`
