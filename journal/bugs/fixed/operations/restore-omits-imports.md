# The restore procedure omitted imports, webhook runs and second collections

**Found by** the tools tester, a model, who followed it word for word.

**Symptom.** An organization that was migrated after the export lost its totals and ids, since a repeated event created it first. A run of a new `webhook` job was never sent.
A new invoice that had been declined and collected again stayed `open`, because the provider repeated its decline of the first webhook id.

**Cause.** The procedure had no step for them.

**Fix.** Step 4 repeats imports first, and replaces each omitted webhook run by a one-time job. Step 7 collects up to the original `collection.count`.

**Cost.** That webhook has another job id.

**Test.** `RestoreReconciliationTest` follows the steps for collections. `RestoreRepetitionTest` follows the other two, and fails without either.
