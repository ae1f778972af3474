# A key above the highest imported version could not be restored

Found by `ExportPropertyTest`.

**Symptom.** A key that was imported at the highest version, and then written, had a bad line in its export.

**Cause.** Imports and restores had one limit.

**Fix.** `restoreVersion` has a limit that is 2^45 writes higher.

**Cost.** None.

**Test.** `ExportPropertyTest`
