# An import counted a read error as a bad line

**Found by** a tester of the [larger pool](import-opens-many-connections.md), a model. With no free descriptor, `import` reported 39 valid lines as bad.

**Cause.** `ImportPass` handled an `IOException` from its second read of an organization like a parse error.

**Fix.** The organization counts as `unreadable_orgs`, and the message says that the file could not be read.

**Test.** `ImportPassTest.countsNoBadLineIfFileCannotBeReadAgain`.
