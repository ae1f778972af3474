# One sampled batch made spans for each of its writes

Found by a tester, a model, by reading.

**Symptom.** A batch of 1,000 writes in a sampled trace gave 1,000 spans `orgledger.write`, each with children, on the protocol thread. A request may have 25,000 events, and the SDK's default queue holds 2,048 spans of all traces.

**Cause.** Each write of a call got the call's trace context, and the sampler decides only for the whole trace.

**Fix.** Only the first 100 writes of a `submitAll` get it, in the library and the Java client.

**Test.** `TracingTest.tracesOnlyFirstWritesOfLargeBatch`
