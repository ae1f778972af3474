# Timers and the outbox as entries of the state

## Problem

A timer must fire on an idle key after any handoff, with one effect. A payment must be attempted only
after its write is saved, and not after the provider has forgotten its idempotency key. One bad timer
must not stop the others. These choices were made by argument; no alternative was measured.

## Decisions

- **Two entries for each timer**: the record under its id, and an empty entry under its due time. Both
  are saved, paged and handed off like any entry. The earliest due time is recomputed only by writes that
  change a timer.
- **A failed firing is a write that postpones the timer.** Skipping it in memory would cost no version,
  but the key's saved due time would stay in the past, each new holder would run it again at once, and a
  store read could not list the error.
- **An attempt is saved before it starts**, with its next due time already past the timeout. A crash
  then needs no recovery step, and the handler's round is one that the store has accepted. The cost is
  three writes for a delivery, and the message is rewritten by each attempt.
- **The outbox has its own due queue.** With one queue, a key's timers would wait behind an entry that
  waits for a free delivery slot.
- **A slot is freed by its timeout**, since a fenced replica never runs the callback of an unsaved attempt.
- **The maximum age counts from the first attempt**, when the provider first sees the key. Counted from
  the enqueue, a paused import or a long stop would park entries that were never sent.
- **An answer carries the version that enqueued its entry**, so it cannot complete a later entry with
  the same id. An answer after the timeout is still saved; an error counts only from the latest attempt.
- **The pause is one flag for the key.** A flag on each entry would let new jobs run during the pause,
  but resuming would be a write of unbounded size.
- **An import stores its content hash as an entry.** The head's nonce could hold it, but the first
  takeover replaces that, and a repeated import would then report a conflict.

## Isolation and bytes

A silent receiver took all 256 slots of a replica, and blocking handlers took the threads that deliver results (`OutboxIsolationTest`).

- **Each outbox has its own slots, memory account, threads and due queue.** Slots alone leave a key's one queue blocked at its front, and
  skipping in it costs a scan of the blocked entries for each firing. A thread per attempt was the alternative to a pool per outbox, but a timeout
  frees the slot and not the thread.
- **Keys wait for a slot in order.** They used to poll every 100 ms, which took the firings of all other keys.
- **A large payload has an entry of its own**, as has the progress of a large job. A job of 250 KB with 300 missed runs and a receiver that
  refuses connections uploaded 1,349 MB for 823 attempts in 70 s. It now uploads 256 MB for 1,805: its 75 MB of messages, in the log, merges and pages.
- **An answer without an idempotency key is not stored.** Only a resend between replicas needs it, and the server then reads the resource. Reading
  it after every write would double the latency. Putting 1,600 jobs of 250 KB uploaded 2,489 MB before and 1,250 MB after.
