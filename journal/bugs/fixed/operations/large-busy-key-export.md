# A large, busy key could not be exported

Found by the tools tester, a model.

**Symptom.** A key of 200 MB under scattered updates failed after 20 passes.

**Cause.** Only a sixteenth of the heap kept pages across passes, so each pass read the rest again.

**Fix.** `PageSpool` keeps them in a temporary file. A pass walks the inner nodes, downloads only new pages, and continues past a
deleted one, so passes get shorter. Asking the holder to keep pages would need a protocol, and write access for `export`.

**Cost.** Temporary disk space for the key's pages. A pass still fails if a checkpoint deletes a page within the few round trips
after the head is read.

**Test.** `StoreFaultTest.scansKeyWhosePagesAreDeletedDuringEveryPass`
