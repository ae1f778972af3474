# A scan of the history outlasted its request

**Found by** an audit of the known issues, by a model.

**How it showed.** It was inferred: `timeout_ms` answered 503, but the scan went on, and eight such scans block all past reads of a replica.

**Cause.** The timeout completed a copy of a derived future, and a cancellation does not reach the future that the reader returned.

**Fix.** `RequestHistoryReader` cancels each read of a request once that is answered or its connection closes. A cancelled read retires its session, so the next read starts with empty caches. Eight scans whose clients keep waiting still delay other reads.

**Tests.** `StalledPastReadTest`; all six cases failed without the fix.
