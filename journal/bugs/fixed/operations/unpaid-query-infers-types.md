# The manual's query changed identifiers, or failed

**Found by** an independent tester, a model. DuckDB read identifiers as UUIDs or dates, and found no columns if the first 32 files had no invoice.

**Fix.** The query states its `columns`.

**Test.** None in the build, which has no DuckDB. The tester's two scripts pass with it.
