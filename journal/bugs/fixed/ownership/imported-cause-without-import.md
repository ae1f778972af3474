# `explain` reported `imported` for a key that was never imported

**Symptom.** A key's first write was rejected. After its next write, `explain` and `takeovers_total` gave the cause `imported`.

**Cause.** The holder of a key with only rejections puts a head that names no log, as an import does, and the takeover looked only at that field.

**Fix.** An imported head has versions and records no round for them, while a holder's head does. The latter counts as `released`.

**Test.** `HandoffCauseTest`, at both feature levels.
