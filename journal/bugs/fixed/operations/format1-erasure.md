# An erasure of format 1 kept its answers

- **Found by** the tools tester, a model, from a limit that the upgrade guide stated.
- **Symptom.** After the upgrade, a retry returned the invoice of an organization that c3e1efa had erased. The guide said to erase it again, which also deleted every later write.
- **Cause.** Format 1 removed the entries, kept the stored results, and recorded no version of the erasure.

## Fix

The `cleared` flag is gone after the next checkpoint, so it could not serve. The erase request's own id remains. It has the version, and a constant hash, since the
command has no input. `Format1ErasureSearch` looks for that hash, and starts an ordinary erasure at its version, without a clear.

- The ids in the head and the log are searched when a state is opened, and those of an import as they are added.
- `Format1ErasureQueue` searches the id pages of eight keys at a time, and a checkpoint then records the result.
- Until then, a duplicate with a result, and an export, search the pages themselves.

0ae465f leaves no sign that a bucket or a run had format 1, so every key without the flag is searched.

An erase request whose id has already been dropped cannot be found. The HTTP answers before it have then expired too, and I wrongly concluded that they were gone:
see `journal/bugs/fixed/state/expired-results-kept.md`. `GET …/erasure` answers 404 for such a key. A library command whose ids have timestamps
keeps its result for 35 days; nothing stored tells it from a later one.

The erasure tester, a model, found `started_at` in 1970 after an import: the search used the cluster's clock, which a tool has not read. A search now falls back to the local clocks. An import always
records 0, since a format 1 export has no time, and with the import's time a restore would skip the erasures since the export.

## Cost

One read of each id page from a key's first stored result on, and one head put, once. Heads have 2 more bytes. 0ae465f drops the flag, which repeats the search, and
keeps and completes the erasure mark.

## Tests

`Format1ErasureTest`, and `ErasureUpgradeTest` with processes of all three releases.
