# One rejected request before a restore made it repeat invoice numbers

Found by an independent tester, a model. Replicas already ran on the new bucket, and had answered one request with 404. An organization that was created after the export then got its lost number 1 again.

A restore into a cluster in use gives its loss epoch only to the imported keys, and any head counted as use. `WrittenKeySearch` now ignores vacant keys.

Cost: a lossy restore first reads keys until it finds a written one.

Test: `RestoredInvoiceNumberTest.skipsLostNumbersInClusterThatHasOnlyRejectedRequests`.
