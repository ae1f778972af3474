# A second export truncated a finished one

Found by the damage tester, a model.

**Symptom.** Two exports to one path overlapped. The first exited with 0, and its file then had 0 bytes.

**Cause.** The second export opened `FILE.partial` and was delayed. The first released its lock and renamed the file. The second
then got the lock on the renamed file, and truncated it.

**Fix.** `PartialFile` renames under the lock, and checks after locking that the name still refers to the file that it opened.
Checking only that `FILE` is absent would miss a finished file that a script has already moved away. A separate lock file has the
same race when it is deleted.

**Cost.** One sync of the directory for each export.

**Test.** `PartialFileTest`, which fails without the comparison of file keys.
