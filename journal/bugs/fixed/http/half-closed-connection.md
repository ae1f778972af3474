# A half-closed HTTP connection got no answer

A documented limit, reproduced on real processes by a developer, a model.

**Symptom.** A client that called `shutdown(SHUT_WR)` after its request read no answer, although its write could be applied.

**Cause.** By default, Netty closes a channel at the end of its input.

**First fix.** The server answers all complete requests, and then closes. The decoder keeps its pipelined input, which Netty would discard.
A client that has disconnected looks the same, so a new connection replaces a half-closed one at the connection limit.
Otherwise clients that time out in a store outage could get the readiness probes refused.

With only that, an answer of 5 MB was truncated, and so was a pipeline that was half-closed while it waited.
Netty 4.2.21 deletes a socket without events from epoll, but still counts it as added, so its next `EPOLL_CTL_MOD` fails with ENOENT.
`EpollReregistrar` therefore registers a half-closed channel again before each read and flush.

A tester of that fix, a model, let 900 clients a second disconnect from requests that waited for a failing store. Their connections filled the memory of a 128 MB replica,
and 47 of 74 writes to a healthy organization got 429, against none before. A half-close with TLS's close_notify still got no answer.
Clients disconnect far more often than they half-close, and a write without an answer is safe to resend, so the fix was undone.

**Fix.** The same, but each event loop keeps at most 32 such connections, and closes the oldest for a further one. Their memory no longer grows with the disconnects.
A request that reads the history is still cancelled at the end of its input, since a disconnected client would otherwise keep that read's memory.

**Tests.** `HttpConnectionTest.answersRequestOfHalfClosedConnection`, `sendsLargeAnswerToHalfClosedConnection`, `closesHalfClosedConnectionAfterItsCompleteRequests`, `boundsConnectionsOfDisconnectedClients`
