# Invoice numbers after a restore

**Problem.** An export has each organization's last number. The source issued more, so after a restore one number named two invoices. An expected failure showed it.

Three sources of used numbers are unknown to the importer: the source after its export, organizations that the export lacks, and an earlier restore of the same file.

| Option | Verdict |
| --- | --- |
| Skip a fixed count, such as a million | Two restores of one export get the same range |
| The operator states the highest number | It is lost with the source, and there is one for each organization |
| Continue at the restore's time if the counter is lower | Needs no state, but repeats imported numbers of 14 digits, such as `20270101000001` |
| Raise the counter during the import | Changes the content hash, so a resumed import conflicts; misses absent organizations |
| **Add the restore's time in milliseconds at the next invoice** | Chosen |

The organization stores the offset that it has applied, and adds only the difference, so a later restore always has a higher range. Microseconds would hold at any rate, but give 16 digits, and 2^53 is only five times that.
With milliseconds, a collision needs more invoices in one organization than milliseconds between two restores, or a wrong clock at the importer. None of this was measured; it costs one entry lookup for each invoice.

**Scope.** My first design had the time only in the `cluster` object. Importing one organization into a cluster in use would then have put a gap into all others. So each restored key has the time, and the cluster gets it only if it had no head.

**Planned moves.** `--final-export` keeps the numbers gapless. An organization that has issued nothing since an earlier lossy restore has not applied that offset yet, so the manifest carries the time, and the move inherits it.
If only single keys of the source had such a time, the move applies it to all: a needless gap, but no repeated number.

**Recreation.** A request with `number` or `period_id` is the separate command `invoice.recreate`. A holder of 0.2.0 would ignore new fields of `invoice.create`, but refuses an unknown command.

**Test.** `RestoredInvoiceNumberTest`, `JobInvoiceTest.coversPeriodWithRecreatedInvoiceThatPrecededEarlierRun`
