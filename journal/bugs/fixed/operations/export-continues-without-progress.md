# `export` and `fsck` did not stop while every stored head failed

**Found by** the tools tester, a model. A regression of [the isolation of failing objects](one-object-stops-tools.md), which had been bounded [only for `import`](import-continues-without-progress.md).

**Symptom.** Each GET of a stored head got 500, and the probe of an absent name got 404. With 2,000 organizations, both commands still ran after 200 s. 0ae465f stopped after 70 s.

**Cause.** The probe's success made each timeout count as limited to its key.

**Fix.** `export` and `fsck` stop at the tenth timeout if no read has succeeded. `export --resume` never stops for that. `fsck` counts only heads, so one organization's pages cannot stop it.
`orgs`, `jobs` and `resume` continue, and name each failing organization as they go.

**Failed attempt.** At first, any 10 consecutive timeouts stopped those two and `resume --store`. A tester of the fix, a model, showed that a failing range of head names then
prevented the backup and the resumption of healthy organizations, in every rerun.

**Cost.** If such a fault begins during a run, the command reports each remaining organization instead of stopping. A failing range that covers all of `fsck`'s first reads stops it.

**Tests.** `RestoreProcedureTest.stopsOnlyTheFirstExportWhileStoredHeadsFail`, `ResumeCommandTest.findsPausedOrganizationsBesideManyFailingHeads` and `UnreadableObjectsTest`.
