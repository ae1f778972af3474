# The changelog and the install command had four faults

- **Found by** an independent tester, a model, that followed the documents in a fresh clone.
- **Symptom.** Two rows of the changelog stood twice, and their copies differed. An upgrade from 0.2.0 was sent only to the steps of 0.4.0, and so missed `--history-retention 0`. The install command omitted `orgledger-server`, which the README recommends. Two new flags were not listed.
- **Cause.** A union merge kept the old and the new text of edited rows. The other pages were not reread when 0.4.0 was added.
- **Fix.** The documents are corrected. `orgledger-server` is no Maven artifact, since it needs the unrelocated Netty, so the manual names the package's class path.
- **Failed attempt.** `server` was first added to the install command without a run. That installs nothing more, as the tester then showed.
- **Test.** `DocumentationTest.listsEachChangeOnce` fails on the repeated rows. The other three have no test.
