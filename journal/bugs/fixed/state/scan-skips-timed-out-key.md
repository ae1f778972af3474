# The upgrade scan skipped a key whose read timed out

Found by a tester of earlier fixes, a model.

**Symptom.** GETs of one head failed during [the scan](../operations/unmarked-imports.md). The scan ended, and the key kept its erased answers until its next request.
Its timers would have waited likewise.

**Cause.** The scan took every failure with `isLimitedToKey` for damage. That is also true for a timeout while the store answers other requests.
The other callers (`export`, `import`, `resume`) report such a key, and a repeated run retries it.

**Fix.** A key whose read times out gets a `due/` marker, so its preferred owner attempts a takeover each minute. If format 1 paused it, a `paused/` marker replaces that one.
Repeating the page instead would let one object stop the scan of all later keys.

**Cost.** Such a key gets a holder even if it needs none. If it has no entry, its marker stays, and costs a query a minute. A damaged key is still skipped.
No release has the scan, so no released cluster has a skipped key. Deleting `import-scan` and restarting the replicas repeats the scan.

**Test.** `UnmarkedImportScanTest`
