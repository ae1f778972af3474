# An interim response gave one invoice another's answer

Found by the billing tester, a model, with Node's HTTP server and no fault. After `102 Processing`, an invoice took another
organization's answer: a double charge, or `paid` without a charge.

Vert.x 5.2.3 (`Http1ClientConnection.handleResponseBegin`) treats only 100 and 103 as interim. It completed the request with the 102 and pooled
the connection, whose next request got the outstanding final response.

`InterimResponseFilter` removes every 1xx from the Netty pipeline, and closes the connection on 101. Closing it on every 1xx would be safe
too, but a receiver that always sends one could then never answer.

Cost: none. An invoice that already took a wrong answer cannot be recognized from the store; it needs a comparison with the provider.

Test: `WebhookResponseTest`.
