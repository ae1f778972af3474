# Partitions of two exports, and a truncated export of format 1, imported with exit code 0

Found by an audit of the documents, a model.

**Symptom.** Partitions of two nights gave a cluster in which some organizations lacked a day. An export of 0.1.0 that ended early lost whole organizations.

**Cause.** Such files have nothing to check, and the import took the absence of a contradiction for a proof.

**Fix.** It refuses them before any write, unless the operator passes `--allow-unverified`. `--dry-run` still prints the totals to compare.

| Rejected | Reason |
| --- | --- |
| `export --partition` requires `--export-id` | An unchanged nightly job would stop taking backups. It prints a warning instead, and existing files need the flag anyway |
| Compare the partitions' start times | No interval separates a slow worker from the next export, and existing files have no times |

**Limit.** Separate `import --partition` processes each see only their own files, so the manual still has a dry run with all files first.

**Tests.** `ImportGuardTest.refusesPartitionsOfTwoExportsWithoutExportId`, `RestoreProcedureTest.refusesAFormat1ExportWithMissingLines`
