# The upgrade from format 1 hid entries of an application

**Found by** the tools tester, a model. 0ae465f has it too.

**Symptom.** An application without the ledger lost 5 of 10 protobuf entries under `expenses/`, and 9 of 9,000 entries named `q` and a random id. No request failed.
`import` refused its export as damaged.

**Cause.** Format 1 has no namespaces, so the owner of a contested name is derived. Any text that started like JSON, such as a date, counted as the ledger's, and so did each name of the form of a usage history.

**Fix.** The whole text must have the outline of a JSON value, and a history needs its meter. The bytes were never deleted, so they appear again.
If the application wrote such a name on 0ae465f, that value has precedence, and a write or delete removes both.

**Rejected on paper.** A JSON entry's version cannot exceed its key's. But the key's version grows, so an entry would disappear later.

**Cost.** Up to two lookups for each meter with a history of format 1. An entry that was deleted while it was hidden appears again.

**Undecidable.** A value that the ledger could have written cannot be told from the ledger's. A format 1 export has no checksum, so an application's command `job.fire` gives the same lines as a ledger job whose name is damaged,
and a counter `M` the same as damaged meters. Accepting them would import that damage.

So an operator declares it: `--format1-owner application` makes `import` restore every entry as the application's, and `migrate` move every contested name to the application's prefix (`Format1Claim`).
A wrong declaration would take the ledger's entries for good, so `migrate` refuses it in a cluster that has registered the ledger. `migrate` also lists the entries that 0ae465f may have hidden.
A flag in `cluster` was rejected on paper: every reader of a key would need it, for ever.

**Tests.** `NamespaceModelTest`. `DamagedExportTest.importsFormat1ApplicationWithCommandNamedLikeTheLedgers` and `MigrateCommandTest`.
