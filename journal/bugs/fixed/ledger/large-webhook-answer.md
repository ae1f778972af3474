# A large answer left a charged invoice collecting

A known issue, which the billing tester, a model, reproduced with 12 KB of headers, and with a body of 70 KB.

The client had Netty's header limit of 8 KiB, and cut the body at 64 KiB before parsing it. The parser also applied the rules for
requests, such as the nesting limit, to members that the ledger does not read.

Headers may now have 256 KiB and a body 10 MiB, and an error names the limit. `AnswerReader` skips all members but `status`, `amount` and `currency`.

Cost: up to 16 MiB more for all large bodies together, outside the memory budget. Beyond that, an attempt with a body over 64 KiB fails and is repeated.

Test: `WebhookResponseTest`.
