# The restore procedure charged invoices that the operator had stopped

**Found by** the tools tester, a model, who followed the manual word for word. Three collections were charged: one of an organization that was created and paused
after the export, one that was settled as `declined` after it, and one whose outbox was quarantined.

**Cause.** Step 4 listed no pause, settlement as `declined` or abandoned webhook, and nothing said that an export has no quarantine items.

**Fix.** The procedure repeats all four. The tester's control, which repeats the first three, charges nobody.

A tester of that text, a model, found four more gaps. The repeated decline ended a later collection. A job stayed cancelled if the backup had its edit.
A deleted webhook of a later run was sent again. A later `collect` of an invoice in the backup was never repeated. Each has its condition now.
The first of those skipped too many declines, as the next tester showed, so it compares `collection.count`.

**Test.** None in the project, since only the manual changed.
