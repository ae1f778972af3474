# The query for unpaid invoices omitted imported ones

Found by an independent tester, a model, on real processes.

**Symptom.** The manual's query listed one of four unpaid invoices. The others came from a migration file. Invoices from before the retained history were omitted too.

**Cause.** The change export had only records, and an import has none.

**Fix.** Each change export lists the organizations, and writes the invoices of those whose first write no export has had. A file beside the manifest has the hashes of the covered ones.
The first version also wrote them after an erasure, or a rejection as the first write, which a tester's check of the feed reported.

| Option, compared on paper | Why not |
| --- | --- |
| Records for imports | An import has no log, and its state can be far larger than a record |
| The state in the first export only | Omits each later batch of a migration |
| Lines at the organization's version | The next export can have a change with that version, which gives the query two rows. At version 0, any change takes precedence |

**Cost.** Each export lists its partition, which is about 2,000 requests for 2 million organizations, and writes 8 bytes for each. The first also reads every organization that is older than the history. This was not timed at that size.

**Tests.** `ImportedInvoiceExportTest`.
