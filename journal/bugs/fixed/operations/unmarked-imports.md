# Imported keys without a marker were forgotten

Found by the library tester and the damage tester, each, a model.

**Symptom.** Timers of a key imported with `setPaused(false)` never ran without traffic. No gauge counted the keys that format 1
had paused.

**Cause.** Only new paused keys had a marker, and no log lists an imported key.

**Fix.** An unpaused import with work gets a marker under `due/`, and the key's preferred owner takes it over. In a cluster that
an earlier release created, one replica queries every key once, without a takeover, and repairs those that need it. A key that
format 1 paused keeps its marker until a holder can count it.

**Cost.** One LIST a minute for each replica, and one store read of each key after the upgrade. New objects `due/` and
`import-scan`, the field `imports_marked`, and the query `orgledger:schedule-status`. A marker stays while the holder lacks that
query. An unpaused import by the earlier release after the scan is not found.

**Test.** `EmbeddedRestoreTest.deliversForAnUnpausedImportWithoutTraffic` and `countsAKeyThatFormat1Paused`
