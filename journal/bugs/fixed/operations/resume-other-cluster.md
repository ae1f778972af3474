# `resume` changed another cluster

Found by the tools tester, a model.

**Symptom.** It resumed an organization of the cluster that had taken a dead member's address. With `--url`, it ignored
`--cluster-id`.

**Cause.** The client adopted the id of the first replica that answered, and the HTTP path read no store flag.

**Fix.** The client gets the store's id. The HTTP path compares `/v1/status` with `--store` or `--cluster-id`.

**Cost.** One request. Through the peer port, the refusal takes the request timeout.

**Test.** `ResumeCommandTest`
