# An import of small entries exhausted the heap

**Found by** the tools tester, a model, from a list of known bugs.

**How it showed.** Importing 40 organizations of 2.4 MB in small entries caused an `OutOfMemoryError` with 512 MB.

**Cause.** An import reserved three times the size of its source. A small entry and its parsed JSON take dozens of times their size.

**Fix.** It reserves 48 times the size until the content is built, and then the measured heap.

**Cost.** Fewer organizations are parsed at once. With 512 MB, those above about 2 MB, and library imports without `expectedBytes`, are built one at a time. Their uploads still overlap.

**Test.** `BackupMemoryTest.importsOrganizationsOfManySmallEntries`.
