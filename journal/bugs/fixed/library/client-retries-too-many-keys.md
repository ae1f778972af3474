# The Java client hid `too_many_keys`

Found by the library tester, a model.

**Symptom.** A write to a new key of a full replica ended as `UNKNOWN`, or only at its timeout.

**Cause.** The client retried the refusal, and its last attempt was open at the deadline.

**Fix.** The refusal ends the call unless another attempt is unresolved. Simulator seeds with a key limit use the client again.

**Cost.** A refusal during a deploy, which a retry might have outlasted, reaches the caller.

**Test.** `CallTest`
