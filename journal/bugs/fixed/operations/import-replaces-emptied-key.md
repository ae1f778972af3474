# An import replaced a key that had been emptied or erased

Found by the damage tester, a model.

**Symptom.** Nine days after a key's last entry was deleted, or after `clearKey()`, the import of an older export succeeded and restored the content.

**Cause.** A key counted as never written if it had no entry and none of its unexpired ids belonged to an applied write.

**Fix.** The test now needs evidence for each version. The head records the version up to which all writes are saved rejections, and each later version needs a retained rejection.
A head of an earlier release has no such record, so it needs a rejection for every version. An export is restored as replaceable only under that same condition.

**Cost.** A few bytes in the head of a key whose first write is a rejection. A key whose rejections expired under an earlier release cannot be told from an emptied one, and is a conflict.

**Test.** `VacantVersionTest`.
