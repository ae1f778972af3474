# An export to a slow disk ran out of heap

**Found by** the tools tester, a model.

**Symptom.** The export of 300 organizations of 2 MB, with a 512 MB heap, exited with `OutOfMemoryError` if its disk wrote 125 MB/s or less. 0ae465f did too.

**Cause.** A finished scan had released its reservation, but kept its last part in memory until the main thread wrote it. Up to 256 waited.

**Fix.** The items of waiting scans may take 1/64 of the heap. Beyond that, a scan moves its last part to its temporary file.
It does so in the new `KeyVisitor.onEnd`, within its reservation, because that file is on the same slow disk.

**Cost.** While the output lags, those parts are written twice. The exported bytes are the same.

**Tests.** `BackupMemoryTest.exportsMoreThanTheHeapHoldsToBlockedOutput` and `SnapshotSpoolTest`.
