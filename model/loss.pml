/*
 * Safety model of an accepted loss of zonal buckets (rules 63 and 64), for one key that a log has just acquired.
 * The log saves batches in its stream, commits roots, archives records and acknowledges the acquire. Its first batch
 * is the acquire, and each batch takes one number of a counter. An operator reads the root, raises the epoch, waits
 * out the successor's lease, and accepts the loss of the batches after that root. The successor then seals the log, with all
 * batches or, if that root is still current, with those of the root. The holder may stop at any step.
 *
 * Properties: no archive, head or next round has a dropped write, no receiver lacks the receipt of a pending message or the effect of a
 * completed one, some log keeps the custody of the key, and a successor that lacks writes numbers under a later epoch.
 * Each MUTANT_* macro removes one rule, and must fail.
 */
#define MAX_BATCH 3
#define MAX_SEQUENCE 3

byte saved_batch, root_batch, archived_batch, dropped_receipt_batch, answered_batch, root_sequence = 1, accepted_sequence;
byte head_batch, released_batch;
byte epoch, successor_epoch, holder_epoch;
bool has_lease = true, is_sealed, has_old_custody = true;

#ifdef MUTANT_ARCHIVE_BEFORE_ROOT
#define ARCHIVABLE_BATCH saved_batch
#else
#define ARCHIVABLE_BATCH root_batch
#endif

#ifdef MUTANT_ACKNOWLEDGE_BEFORE_ROOT
#define ACKNOWLEDGED_BATCH saved_batch
#else
#define ACKNOWLEDGED_BATCH root_batch
#endif

#ifdef MUTANT_MESSAGE_BEFORE_ROOT
#define COMPLETED_BATCH saved_batch
#else
#define COMPLETED_BATCH root_batch
#endif

#ifdef MUTANT_RECEIPT_BEFORE_ROOT
#define ANSWERED_BATCH saved_batch
#else
#define ANSWERED_BATCH root_batch
#endif

#ifdef MUTANT_CHECKPOINT_BEFORE_ROOT
#define CHECKPOINTED_BATCH saved_batch
#else
#define CHECKPOINTED_BATCH root_batch
#endif

#ifdef MUTANT_RELEASE_BEFORE_ROOT
#define RELEASED_BATCH saved_batch
#else
#define RELEASED_BATCH root_batch
#endif

active proctype holder() {
  do
  :: atomic { !is_sealed && saved_batch < MAX_BATCH -> saved_batch++ }
  :: atomic {
      !is_sealed && root_sequence < MAX_SEQUENCE ->
      /* Assumed: a log whose root has ignored the operator's challenge learns of the epoch only with a later root. */
      root_sequence++; root_batch = saved_batch; holder_epoch = epoch
    }
  :: atomic { !is_sealed -> archived_batch = ARCHIVABLE_BATCH }
  :: atomic { head_batch = CHECKPOINTED_BATCH }
  :: atomic { released_batch = RELEASED_BATCH }
  /* An attempt makes its receiver drop the receipts of the messages that these batches complete. */
  :: atomic { dropped_receipt_batch = COMPLETED_BATCH }
  /* A receipt makes its sender complete the message that these batches have applied. */
  :: atomic { answered_batch = ANSWERED_BATCH }
  :: atomic { ACKNOWLEDGED_BATCH > 0 -> has_old_custody = false }
  od
}

active proctype operator() {
  byte read_sequence;
  read_sequence = root_sequence;
  epoch++;
#ifndef MUTANT_DECLARE_BEFORE_POLL
  /* After the wait, a read of the epoch from before the raise no longer gives a lease. */
  atomic { has_lease = has_lease && successor_epoch == epoch };
#endif
  accepted_sequence = read_sequence
}

active proctype successor() {
  byte kept_batch;
  do
  :: atomic { successor_epoch = epoch; has_lease = true }
  :: atomic { kept_batch = saved_batch; is_sealed = true }; break
#ifdef MUTANT_LOSS_COVERS_LATER_ROOTS
  :: atomic { accepted_sequence > 0 -> kept_batch = root_batch; is_sealed = true }; break
#else
  :: atomic { accepted_sequence >= root_sequence -> kept_batch = root_batch; is_sealed = true }; break
#endif
  od;
  assert(archived_batch <= kept_batch);
  assert(head_batch <= kept_batch && released_batch <= kept_batch);
  assert(dropped_receipt_batch <= kept_batch);
  assert(answered_batch <= kept_batch);
  assert(has_old_custody || kept_batch > 0);
#ifndef MUTANT_NUMBER_WITHOUT_LEASE
  if
  :: has_lease
  :: else -> successor_epoch = epoch
  fi;
#endif
  assert(kept_batch == saved_batch || successor_epoch > holder_epoch)
}
