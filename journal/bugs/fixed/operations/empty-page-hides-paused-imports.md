# An empty first page of a listing hid paused imports

- **Found by** a reviewer, a model, with a proxy that returned a page without names but with a token, as Azure may.
- **Cause.** `PausedImportMonitor` counts one page. The archive's reader of the latest interval also read only one.
- **Fix.** `StoreClient` follows the token of an empty page, for every caller.
- **Test.** `EmptyListingPageTest`.
