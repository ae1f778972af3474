# A reused array changed a pending write

**Found by** the client tester, a model. A loop that refilled one buffer and submitted it with `Codec.BYTES` saved the last amount for all five organizations.

**Cause.** `Write` kept the codec's array, and the request wrapped it. So did a query, and the result of an imported request.

**Fix.** All three copy it. Timer inputs were suspected too, but a test of them passed unchanged, since they are serialized within the call.

**Cost.** One copy of each input.

**Test.** `ReusedArrayTest`.
