/*
 * Safety model of the commit stream (docs/protocol.md): one log, one stream, any number of seal attempts and
 * one store reader. Each atomic step is one store request or one message. Interleaving models pauses, crashes
 * and partitions. A segment put that has started may land at any later time, and again after its slot is deleted.
 *
 * Batches are numbered per log, and a range (first, last] stands for its batches. Other logs appear only as
 * segments with an empty range. Not modeled: keys (see fencing.pml), runs, and a lost response to a root put.
 *
 * Each MUTANT_* macro removes one rule; check.sh expects a violation for each.
 */
#ifndef SLOT_COUNT
#define SLOT_COUNT 3
#endif
#ifndef MAX_BATCH
#define MAX_BATCH 2
#endif
#ifndef MAX_ETAG
#define MAX_ETAG 3
#endif
#define WINDOW 2
#define ATTACHMENT_COUNT 2
#define ABSENT 0
#define SEGMENT 1
#define TOMBSTONE 2
#define NO_SLOT 255
#define max(a, b) ((a) > (b) -> (a) : (b))

/* The log has batches up to last_batch, and then those in the stream from start_slot on. Attachment 0 is none. */
typedef Root { byte etag; bool sealed; byte last_batch; byte attachment; byte start_slot }
typedef Segment { byte first_batch; byte last_batch; bool landed; bool confirmed }
/* The stream writer's entry for one attachment, and the holder's latest message under it. */
typedef Attachment { bool granted; bool closed; byte pinned_slot = NO_SLOT; byte base_batch; byte sent_batch }

Root root;
byte slots[SLOT_COUNT + 2 * WINDOW];
Segment segments[SLOT_COUNT];
Attachment attachments[ATTACHMENT_COUNT + 1];
byte next_slot, received_batch, confirmed_batch;

byte observed_batch; /* Ghost: the highest batch that a client or a store reader has seen as saved. */
byte read_attachment; /* An owner read was sent under this attachment after the seal. It must never be confirmed. */
byte read_slot = NO_SLOT; /* The first slot that was started after the stream writer received that read. */

inline observe(batch) {
  observed_batch = max(observed_batch, batch);
  assert(!root.sealed || observed_batch <= root.last_batch)
}

/* Extends `tail` with the segment in a slot, unless that would leave a gap. */
inline read_segment(slot, tail) {
  if
  :: slots[slot] == SEGMENT && segments[slot].first_batch <= tail -> tail = max(tail, segments[slot].last_batch)
  :: else
  fi
}

active proctype holder() {
  byte issued_batch, attachment, granted_count;
  bool root_pending;
  byte next_last, next_attachment, next_start;
end:
  do
  :: atomic { issued_batch < MAX_BATCH -> issued_batch++ }
  :: atomic { attachment != 0 -> attachments[attachment].sent_batch = issued_batch }
  :: atomic { attachment != 0 && root.sealed && read_attachment == 0 -> read_attachment = attachment }
  :: atomic { confirmed_batch > observed_batch -> observe(confirmed_batch) }
  :: atomic { /* A periodic root keeps the attachment and advances the start. */
       !root_pending && attachment != 0 && root.etag < MAX_ETAG ->
       root_pending = true; next_last = issued_batch; next_attachment = attachment; next_start = next_slot
     }
  :: atomic { /* The fallback: commit to the root, and leave the stream. */
       !root_pending && root.etag < MAX_ETAG ->
       root_pending = true; next_last = issued_batch; next_attachment = 0; next_start = 0;
#ifndef MUTANT_SEND_WHILE_DETACHING
       attachment = 0
#endif
     }
  :: atomic { /* The stream writer grants an attachment, and pins its next slot. */
       !root_pending && attachment == 0 && granted_count < ATTACHMENT_COUNT && root.etag < MAX_ETAG ->
       granted_count++; attachments[granted_count].granted = true; attachments[granted_count].pinned_slot = next_slot;
       attachments[granted_count].base_batch = issued_batch; attachments[granted_count].sent_batch = issued_batch;
       root_pending = true; next_last = issued_batch; next_attachment = granted_count; next_start = next_slot;
#ifdef MUTANT_SEND_BEFORE_ATTACHED
       attachment = granted_count
#endif
     }
  :: atomic { /* The root's CAS. */
       root_pending && !root.sealed ->
       root.etag++; root.last_batch = next_last; root.attachment = next_attachment; root.start_slot = next_start;
       observe(next_last); attachment = next_attachment;
       root_pending = false; next_last = 0; next_attachment = 0; next_start = 0
     }
#ifdef MUTANT_UNPIN_BEFORE_ROOT_SAVED
  :: atomic { root_pending && next_attachment != 0 -> attachments[next_attachment].pinned_slot = next_start }
#endif
  od
}

#ifdef MUTANT_UNBOUNDED_WINDOW
#define window_open true
#else
#define window_open (next_slot < WINDOW || segments[next_slot - WINDOW].confirmed)
#endif

#ifdef MUTANT_ACCEPT_AFTER_CLOSE
#define accepts(a) attachments[a].granted
#else
#define accepts(a) (attachments[a].granted && !attachments[a].closed)
#endif

inline receive_batches(a) {
  confirmed_batch = max(confirmed_batch, attachments[a].base_batch);
  received_batch = attachments[a].sent_batch
}

#define has_new_batches(a) (attachments[a].sent_batch > max(received_batch, attachments[a].base_batch))

#ifdef MUTANT_UNPIN_ON_CLOSE
#define may_unpin(a) attachments[a].closed
#elif defined(MUTANT_UNPIN_WITHOUT_CLOSE)
#define may_unpin(a) (root.sealed || root.attachment != (a))
#else
#define may_unpin(a) (attachments[a].closed && (root.sealed || root.attachment != (a)))
#endif

#define for_each_attachment(STEP) :: STEP(1) :: STEP(2)
#define receive_step(a) atomic { accepts(a) && has_new_batches(a) -> receive_batches(a) }
#define close_step(a) atomic { attachments[a].granted && !attachments[a].closed -> attachments[a].closed = true }
#define unpin_step(a) atomic { attachments[a].pinned_slot != NO_SLOT && may_unpin(a) -> attachments[a].pinned_slot = NO_SLOT }
#define advance_step(a) atomic { root.attachment == (a) && attachments[a].pinned_slot < root.start_slot -> attachments[a].pinned_slot = root.start_slot }

active proctype stream_writer() {
end:
  do
  for_each_attachment(receive_step)
  for_each_attachment(close_step)
  for_each_attachment(unpin_step)
  for_each_attachment(advance_step)
  :: atomic { read_attachment != 0 && accepts(read_attachment) && read_slot == NO_SLOT -> read_slot = next_slot }
  :: atomic { /* A segment repeats every batch that is not confirmed yet. */
       next_slot < SLOT_COUNT && window_open ->
#ifdef MUTANT_NO_REPEAT
       segments[next_slot].first_batch = (next_slot == 0 -> confirmed_batch : max(confirmed_batch, segments[next_slot - 1].last_batch));
#else
       segments[next_slot].first_batch = confirmed_batch;
#endif
       segments[next_slot].last_batch = received_batch; next_slot++
     }
  od
}

inline land_segment(slot) {
  /* After the seal, the store accepts only copies of batches that the sealed root has. */
  assert(!root.sealed || segments[slot].last_batch <= root.last_batch);
  slots[slot] = SEGMENT; segments[slot].landed = true
}

inline confirm_segment(slot) {
  assert(slot < read_slot);
  segments[slot].confirmed = true; confirmed_batch = max(confirmed_batch, segments[slot].last_batch)
}

#ifdef MUTANT_DELETE_TOMBSTONE
#define is_deletable(slot) (slots[slot] != ABSENT)
#else
#define is_deletable(slot) (slots[slot] == SEGMENT && segments[slot].confirmed)
#endif

active [SLOT_COUNT] proctype slot_requests() {
  byte slot = _pid - 2;
end:
  do
  :: atomic { slot < next_slot && slots[slot] == ABSENT -> land_segment(slot) }
  :: atomic { segments[slot].landed && !segments[slot].confirmed -> confirm_segment(slot) }
  :: atomic { is_deletable(slot) && slot < attachments[1].pinned_slot && slot < attachments[2].pinned_slot -> slots[slot] = ABSENT }
  od
}

#ifdef MUTANT_ONE_TOMBSTONE
#define FENCED_SLOT_COUNT 1
#else
#define FENCED_SLOT_COUNT WINDOW
#endif

/* A seal attempt may be abandoned at any step, so this one process also stands for earlier sealers. */
active proctype sealer() {
  byte etag, tail, attachment, slot, end_slot;
start:
end:
  atomic { !root.sealed -> etag = root.etag; tail = root.last_batch; attachment = root.attachment; slot = root.start_slot; end_slot = NO_SLOT };
  if
  :: attachment == 0
#ifdef MUTANT_SEAL_WITHOUT_FENCE
  :: atomic { attachment != 0 -> tail = max(tail, received_batch) }
#endif
  :: atomic { /* The stream writer closes the attachment, and returns every batch that it has received. */
       attachment != 0 -> attachments[attachment].closed = true; tail = max(tail, received_batch)
     }
  :: attachment != 0 -> /* It does not answer: occupy the window that starts at the first slot without a segment. */
     do
     :: atomic {
          slot < end_slot ->
          if
          :: slots[slot] == ABSENT -> slots[slot] = TOMBSTONE
          :: else
          fi;
          if
          :: slots[slot] == TOMBSTONE && end_slot == NO_SLOT -> end_slot = slot + FENCED_SLOT_COUNT
          :: else
          fi;
          read_segment(slot, tail); slot++
        }
     :: slot >= end_slot -> break
     :: goto abandon
     od
  fi;
  atomic {
    if
#ifdef MUTANT_SEAL_STALE_ROOT
    :: true -> root.sealed = true; root.last_batch = max(tail, root.last_batch); observe(tail)
#endif
    :: root.etag == etag -> root.sealed = true; root.last_batch = tail; observe(tail)
    :: true
    fi
  };
abandon:
  atomic { etag = 0; tail = 0; attachment = 0; slot = 0; end_slot = 0; goto start }
}

#ifdef WITH_READER
#ifdef MUTANT_READ_STOPS_AT_HOLE
#define READ_SLOT_COUNT 1
#else
#define READ_SLOT_COUNT WINDOW
#endif

active proctype store_reader() {
  byte read_floor, etag, tail, slot, end_slot;
  atomic {
    root.attachment != 0 && !root.sealed ->
    read_floor = observed_batch; etag = root.etag; tail = root.last_batch; slot = root.start_slot; end_slot = NO_SLOT
  };
  do
  :: atomic {
       slot < end_slot ->
       if
       :: slots[slot] != SEGMENT && end_slot == NO_SLOT -> end_slot = slot + READ_SLOT_COUNT
       :: else
       fi;
       read_segment(slot, tail); slot++
     }
  :: slot >= end_slot -> break
  od;
  atomic {
    if
#ifdef MUTANT_READ_WITHOUT_ROOT_RECHECK
    :: assert(tail >= read_floor)
#endif
    :: root.etag == etag && !root.sealed -> assert(tail >= read_floor); observe(tail)
    :: else
    fi;
    read_floor = 0; etag = 0; tail = 0; slot = 0; end_slot = 0
  }
}
#endif
