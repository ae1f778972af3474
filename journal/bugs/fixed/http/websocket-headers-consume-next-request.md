# Two headers consumed a part of the next request

Found by the stress tester, a model.

**Symptom.** Behind nginx, `GET /healthz` with `Sec-WebSocket-Key1` and `-Key2` made the next caller's request get 400.

**Cause.** Netty gives such a GET a body of 8 bytes, for a draft of WebSocket.

**Fix.** `RequestDecoder` gives a request a body only with `Content-Length` or `Transfer-Encoding`. Netty's source has no other
deviation in how it selects a request's length: it refuses both headers together, and a final coding other than `chunked`.

**Cost.** Two header lookups for each request.

**Test.** `HttpConnectionTest.readsNoBodyWithoutContentLengthOrTransferEncoding`
