# Four faults for which the data lacks the information

Found by earlier reviews, and shown again by the tools tester, a model.

**Symptom.** A restore issues later invoice numbers again. A format 1 export hides missing lines, and gives other webhook ids. An
entry `N` of a format 1 application is read as the invoice number.

**Cause.** In each case, two histories leave the same bytes and need different results.

**Fix.** None is possible, by the table below.

**Cost.** They stay known issues.

**Test.** The four expected failures of `RestoreProcedureTest`.

| Same bytes | One history | The other | Why no default serves both |
| --- | --- | --- | --- |
| An export with last number n | No invoice followed: the next must be n + 1 | k followed: n + k + 1 | Any skip leaves a gap in the first, and k has no bound. If the source is readable, a new export has the number |
| A format 1 export of A | The cluster had only A | The line of B was removed | The file has no count. Refusing it would refuse every intact one |
| A format 1 export with pending work | The old release did the work, under an id with the invoice number or payload | The fleet was upgraded first, and used the present id | An attempt has one id. The old derivation would move the double charge to the second history, and its id changes if the restore numbers invoices in another order |
| A key with only `N` = 41 | An application's counter | An organization that was erased after 41 invoices | Starting at 1 would issue an erased organization's numbers again |

A second review, by a model, looked for other evidence in the file:

- Organizations are exported roughly in the order of their hashes, so a file that lacks a long range of them is improbable. That does not show a missing line, and a cut within a line or a `.partial` file is refused already.
- An erase request's id, or a stored invoice, would show that `N` is the ledger's. That is the default already, and their absence proves nothing, since ids expire.
- The first and the third case differ only in what happened after the export, which no file can record.
