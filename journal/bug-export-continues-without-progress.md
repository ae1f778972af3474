# `export` and `fsck` did not stop while every stored head failed

**Found by** the tools tester, a model. A regression of [the isolation of failing objects](bug-one-object-stops-tools.md), which had been bounded [only for `import`](bug-import-continues-without-progress.md).

**Symptom.** Each GET of a stored head got 500, and the probe of an absent name got 404. With 2,000 organizations, both commands still ran after 200 s. 0ae465f stopped after 70 s.

**Cause.** The probe's success made each timeout count as limited to its key.

**Fix.** `export`, `fsck` and the search of `resume --store` use the import's `ConsecutiveTimeoutCounter`. `fsck` counts only heads, so one organization's pages cannot stop it.
`orgs`, `jobs` and `resume --url` are unchanged. They name each failing organization as they go, and a replica's `unavailable` does not tell them a timeout from damage.

**Cost.** If the heads of one shard all fail, an export does not reach the later shards, as with 0ae465f.

**Tests.** `RestoreProcedureTest.stopsTheExportAndTheResumeWhileOnlyStoredHeadsFail` and `UnreadableObjectsTest`.
