# A half-closed HTTP connection got no answer

A documented limit, reproduced on real processes by a developer, a model.

**Symptom.** A client that called `shutdown(SHUT_WR)` after its request read no answer, although its write could be applied.

**Cause.** By default, Netty closes a channel at the end of its input.

**Fix.** The server answers all complete requests, and then closes. The decoder keeps its pipelined input, which Netty would discard.
A client that has disconnected looks the same, so a new connection replaces a half-closed one at the connection limit.
Otherwise clients that time out in a store outage could get the readiness probes refused.

**Failed attempt.** With only that, an answer of 5 MB was truncated, and so was a pipeline that was half-closed while it waited.
Netty 4.2.21 deletes a socket without events from epoll, but still counts it as added, so its next `EPOLL_CTL_MOD` fails with ENOENT.
`EpollReregistrar` therefore registers a half-closed channel again before each read and flush.

**Cost.** The connection of a client that has disconnected stays open until its request is answered, and a drain waits for it.
Its next pipelined requests may run too. A connection that has pipelined costs one `getsockopt` for each read and flush.

**Tests.** `HttpConnectionTest`: `answersRequestOfHalfClosedConnection`, `sendsLargeAnswerToHalfClosedConnection`,
`closesHalfClosedConnectionAfterItsCompleteRequests` and `answersProbeWhileRequestsOfDisconnectedClientsArePending`
