# The store client writes HTTP and signatures itself

## Problem

A takeover makes three store requests. On one core, Vert.x's HTTP client and the AWS SDK's signer and request builders were 37% of its CPU time, and new TLS connections a quarter of the protocol thread in a failover's first second.

## Choice

| Part | Now | Before |
| --- | --- | --- |
| Request | `OutgoingRequest`, changed in place and written as text | Three copies of an `SdkHttpRequest`, then `RequestOptions`, then Netty's request |
| Signature | `SigV4Signer`, which a test compares with the SDK's on 2,000 random requests | The SDK's |
| Connections | Netty's TLS and response decoder, under `ConnectionPool` | Vert.x's client and pool |
| A burst | At most 16 connections are being opened to an address, not counting those older than 250 ms, and a request takes whichever is free first. Commits always open one | A connection for each request |

Deadlines, the hedged download, the connection that stays open after an expired put, and the choice of addresses are unchanged, and so are the assertions of `S3ResponseTest`.
A connection is now reused only after all bytes that came with its response are decoded, so a surplus response closes it.

In two runs each on a busy machine, the first 192 takeovers opened 278 and 235 TLS connections without the limit of 16, and 142 and 191 with it. On a quiet one the difference was smaller: 122 to 167 against 136 to 191 for the earlier client.
[takeover-cpu](../ownership/takeover-cpu.md#cpu-time-of-one-takeover) has the CPU time.

## Rejected

| Option | Why not |
| --- | --- |
| TLS without the ML-KEM key exchange, which is half of a handshake's 0.45 ms | It weakens the connection |
| A CRC in place of SHA-256 of each body without TLS. That hash is 15% of a saturated core, since C1 has no intrinsic for it | The signature would no longer cover the body, and not every compatible server checks that header. With TLS there is no hash |
| At most 4 connections being opened | No fewer connections than with 16, and a distant store would need seconds to reach its concurrency |
| HTTP pipelining | A slow put would delay the requests behind it, and an expired one could not keep its connection |
