# A paused import stored erased content again

Found by a tester of the tools, a model, with real processes.

**Symptom.** An import was paused, a second one created the organization, and an erasure completed. The first import then continued, exited with 0, and
left 20 MB of erased entries in pages.

**Cause.** An import has no log, so its uploads skipped the confirmation of rule 20, and put their deleted placeholders again. It also kept its pages after
its head put had lost.

**Fix.** After each placeholder, an import confirms that the key's head is absent, or below the round of its pages. `upload.pml` covers that unchanged, with this head put
as the seal. An import that loses then collects the unreachable pages of earlier rounds, for stores that accept `If-Match` for an absent object.

**Cost.** One GET for each imported page, and one collection after a lost race. A stopped upload may leave a placeholder of 5 bytes.

**Not covered.** On such a store, the puts that were already confirmed at the pause land. They stay if the import is killed before it collects them, or if a
replica created the key in the very round of those pages. That is the known issue of [delayed puts](../../../decisions/commit/late-put-after-erasure.md).

**Test.** `PausedImportTest`, with both kinds of store.
