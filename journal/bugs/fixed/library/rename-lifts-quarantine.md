# Renaming a command lifted its quarantine

Found by the tester of the operator's tools, a model. An operator had quarantined `invoice.collect` and `invoice.void` under 0ae465f. After a rolling upgrade
both ran, and the provider was charged, while `quarantine list` still showed the items.

**Cause.** This release renames those commands, and a run was checked only under the current name.

**Fix.** Runs, timers and request hashes are checked under every alias too. That includes an alias whose old command is still registered, since callers
switch names in that phase of a rename.

**Cost.** A command that was repaired under a new name needs a `release` of the old item. The four `*_confirmed` commands have no alias, and need their own items; the changelog names them.

**Test.** `QuarantineTest.itemOfAliasAppliesToRenamedCommand`.
