# Readers of large changes refused each other

**Found by** an independent tester, a model. With a 256 MB heap, three readers of 7 MB changes got 429 for 83 to 89% of their requests, and twelve for 99%.

**Cause.** A read released its large records when it ended. The next one took that memory at once, so the first had none to render its response.

**Fix.** A large result stays in the account of large records until its future's dependent actions have run, so the next read waits. That lasts at most 2 s, since such an action may itself wait for a read.

**Test.** `LargeChangeReadersTest`.
