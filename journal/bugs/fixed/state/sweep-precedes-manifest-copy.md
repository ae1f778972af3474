# A sweep deleted a file that the manifest's copy still referenced

**Found by** the simulator, with seed 905016664 at 06e63586.

**How it showed.** The audit failed with "rule 51: r8 deleted history/f/11/6eff1e0acb40d588, which is in use". The manifest had just dropped that file, and its copy still had the previous version.

**Cause.** An update stores the copy before it deletes what it has dropped. The repeated sweep after an erasure, and `fsck`, take their garbage from `StoredManifest.findGarbage`, which read only the manifest. The fault dates from 733100b3, which added the copy; 0.3.0 has none.

The seed lost no record, since the manifest was intact. A loss needs a second fault: the manifest is deleted or damaged before its copy is stored. The restored version then references a deleted file.

**Fix.** If the garbage has a name that the manifest has dropped, `findGarbage` reads the copy's version, and omits the dropped names while the copy is behind. The update's own sweep deletes them. They have no content of a completed erasure, since an erasure completes only after such a sweep. The copy is at most one version behind, because a sweep precedes each update.

Storing the copy from the sweep was rejected: it would not have covered `fsck`, whose check only reads.

**Cost.** One GET for a sweep or check that finds dropped files.

**Test.** `ArchiveSweepScenarioTest.keepsDroppedFilesUntilManifestCopyIsStored`. No test covers this race for `fsck`.
