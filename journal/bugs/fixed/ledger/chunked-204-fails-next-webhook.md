# A chunked 204 failed the next webhook on its connection

A lead from [an earlier fix](lenient-webhook-answers.md), reproduced on real processes by a developer, a model.

**Symptom.** A receiver answered 204 with `Transfer-Encoding: chunked`, and sent the last chunk 50 ms later. It got 113 requests for 100 webhooks.

**Cause.** A 204 ends with its headers, so the connection was reused, and the chunk became the next response's status line.
Netty removes that header before `InterimResponseFilter` sees the response.

**Fix.** The sender's own `ResponseDecoder` marks such a 204 or 304 with `Connection: close`. The receiver then got 100 requests.
Closing after every 204 would have cost correct receivers a connection for each webhook.

**Cost.** A new connection after each such answer, even if no chunk follows it. The store client is unchanged, since it retries.

**Tests.** `WebhookResponseTest.closesConnectionAfterChunksThatStatusForbids` and `reusesConnectionAfterValidEmptyResponse`
