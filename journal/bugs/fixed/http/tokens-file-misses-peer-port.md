# `--tokens-file` did not cover the peer port, and an error quoted a token

Found by two independent testers, both models: one on real processes, one by reading.

| Symptom with only `--tokens-file` | Cause | Fix |
| --- | --- | --- |
| On loopback, the default, any local process could write through the peer port without a token | Only the flags' tokens reached that port | With the file, each client needs a token |
| `restore` refused the file's admin token | The same | The port accepts the file's admin tokens without a prefix. A removed token ends its sessions at their next frame |
| An entry such as `{"TOKEN": "admin"}` wrote the token to the log | The error for an unknown member quotes its name | The error lists only the allowed members |

The other scopes and prefixes describe HTTP routes, so those tokens stay invalid there. An embedding service sets its clients' tokens itself: sharing the file by default would let an operator's token run the application's commands.

**Cost.** Java clients that had no token on loopback need one.

**Tests.** `PeerPortTokensTest`, `TokensFileTest.refusesInvalidFileWithoutQuotingAToken`
