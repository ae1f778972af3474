# Webhooks went only to the first address of the receiver

Found by the client tester, a model. With two A records, of which the first refused connections, none of 20 collections was delivered in 35 s.

`WebhookSender` left the choice to Vert.x, which takes the first. It now uses the store adapter's `HostAddresses`, and tries the next address
within the same attempt if a connection fails, since that class gives a failed address one request every minute.

Cost: a silent address fails one attempt a minute, after the connect timeout.

Test: `WebhookResponseTest.connectsToTheNextAddressIfTheFirstRefuses`.
