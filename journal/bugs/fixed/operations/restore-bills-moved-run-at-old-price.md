# A restore between a run's old and new time billed the old price

Found by a tester of job periods, a model, on real processes.

**Symptom.** After the export, one edit moves a monthly run from 00:00 to 08:00 and changes its price. A restore at 04:00 billed the old price.

**Cause.** The repeated edit finds the run due, so it keeps its action. The procedure replaced only the new definition's runs until now.

**Fix.** The procedure also creates the invoice of a run whose old time has passed and whose new time has not.
The product cannot decide this: if the original edit found the run due, as in a pause, the old price is right, and the export and the `PUT` are the same.

**Cost.** That invoice is issued before its scheduled time, and the next one bills the usage in between.

**Test.** `JobInvoiceTest.billsNewAmountAfterRestoreBetweenOldAndNewTime` follows the procedure. No code changed, so it also passes without the fix.
