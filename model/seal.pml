/*
 * Safety model of sealing a log that is attached to a stream (docs/protocol.md, rules 10 and 13 to 17): two concurrent
 * sealers, a self-seal, lost responses, late puts, owner reads and "not applied" answers.
 *
 * Each d_step is one store request or one message. A put takes three steps: it starts, the store accepts it at any
 * later time or never, and the sender learns the outcome at any later time or never. A tombstone may appear in any
 * empty slot at any time, which covers parallel puts, late puts and the sealers of other logs. An attachment may
 * close at any time too, so that one sealer process covers any number of sealers that lose the CAS.
 *
 * Sets of batches and sets of slots are bit masks. Not modeled: keys (takeover.pml) and deletion (collection.pml).
 *
 * MUTANT_* removes a rule and must fail. VARIANT_* replaces a rule and must pass. REACH_* asserts that a state is
 * unreachable and must fail.
 */
#ifndef WINDOW
#define WINDOW 2
#endif
#ifndef SLOT_COUNT
#define SLOT_COUNT 3
#endif
#ifndef BATCH_COUNT
#define BATCH_COUNT 2
#endif
#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 2
#endif
#ifndef ATTACHMENT_COUNT
#define ATTACHMENT_COUNT 1
#endif
#ifndef SEALER_COUNT
#define SEALER_COUNT 2
#endif
#define NO_SLOT 255

#define to_mask(index) (1 << (index))
#define to_range(first, end) (to_mask(end) - to_mask(first))
#define contains(mask, index) (((mask) & to_mask(index)) != 0)
#define is_subset(part, whole) (((part) & ~(whole)) == 0)
#define get_prefix(mask) ((mask) & ~((mask) + 1))

/* The pair (sequence, sealed) is the ETag. Attachment 0 is none. */
typedef Root { byte sequence; bool sealed; byte batches; byte attachment; byte start_slot }
typedef Attachment { bool closed; byte sent_batches; byte received_batches }

/* The store. The writer never starts a slot from SLOT_COUNT on, so those hold tombstones from the beginning. */
Root root;
byte segment_slots, tombstone_slots = to_range(SLOT_COUNT, SLOT_COUNT + WINDOW);
#define occupied_slots (segment_slots | tombstone_slots)

/* The holder. It sends only under active_attachment. root_put.sequence is 0 if no put is unresolved. */
Root root_put;
byte issued_batches, committed_batches, active_attachment, granted_count;
bool stopped;

/* The stream writer. */
Attachment attachments[3];
byte segments[SLOT_COUNT], next_slot, confirmed_slots, confirmed_batches;
bool abandoned; /* Set only by a mutant: safety does not depend on the writer stopping at a tombstone. */
#define all_sent_batches (attachments[1].sent_batches | attachments[2].sent_batches)

/* Ghosts. */
byte saved_batches; /* In any accepted root or segment. */
byte refused_batches; /* Answered "not applied". */
byte read_attachment; /* An owner read that arrived after the seal was sent under this attachment. */
byte read_slot = NO_SLOT; /* The first slot that would confirm that read. */
byte read_batches; /* Numbered after the seal. Only for VARIANT_BATCH_CONFIRMS_READ, which sends no reads. */

#define check_reached(condition) assert(!(condition))

inline build_root(new_attachment, new_start_slot) {
  root_put.sequence = root.sequence + 1; root_put.batches = issued_batches;
  root_put.attachment = new_attachment; root_put.start_slot = new_start_slot
}

inline seal_root(new_batches) {
  root.sealed = true; root.batches = new_batches; saved_batches = saved_batches | root.batches
}

#define active_sent_batches attachments[active_attachment].sent_batches
#define may_build_root (!stopped && root_put.sequence == 0 && root.sequence < MAX_SEQUENCE)

#if defined(MUTANT_NOT_APPLIED_UNLESS_IN_ROOT_PUT)
#define possibly_applied_batches (committed_batches | root_put.batches | confirmed_batches)
#elif defined(MUTANT_NOT_APPLIED_IF_ROOT_PUT_UNSEEN)
#define possibly_applied_batches (root.batches | all_sent_batches)
#else
#define possibly_applied_batches (committed_batches | root_put.batches | all_sent_batches)
#endif

active proctype holder() {
end:
  do
  :: d_step {
       !stopped && issued_batches < to_range(0, BATCH_COUNT) ->
#ifdef VARIANT_BATCH_CONFIRMS_READ
       read_batches = read_batches | (root.sealed -> issued_batches + 1 : 0);
#endif
       issued_batches = 2 * issued_batches + 1
     }
  :: d_step {
       active_attachment != 0 && !is_subset(issued_batches, committed_batches | active_sent_batches) ->
       active_sent_batches = active_sent_batches | (issued_batches & ~committed_batches)
     }
#ifndef VARIANT_BATCH_CONFIRMS_READ
  :: d_step { active_attachment != 0 && root.sealed && read_attachment == 0 -> read_attachment = active_attachment }
#endif
#ifdef MUTANT_READ_BEFORE_ATTACHED
  :: d_step {
       !stopped && root_put.attachment != 0 && root.sealed && read_attachment == 0 -> read_attachment = root_put.attachment
     }
#endif
  :: d_step { /* Attach, or replace one attachment with another in a single root. */
       may_build_root && granted_count < ATTACHMENT_COUNT ->
       granted_count++; build_root(granted_count, next_slot); active_attachment = 0;
#ifdef MUTANT_SEND_BEFORE_ATTACHED
       active_attachment = granted_count
#endif
     }
  :: d_step { may_build_root && active_attachment != 0 -> build_root(active_attachment, next_slot) }
  :: d_step { /* The holder has an older report of the writer's next slot. */
       may_build_root && active_attachment != 0 && root.start_slot < next_slot ->
       build_root(active_attachment, next_slot - 1)
     }
#ifdef MUTANT_START_SLOT_AFTER_BATCHES
  :: d_step { root_put.attachment != 0 && root_put.sequence > root.sequence -> root_put.start_slot = next_slot }
#endif
  :: d_step { may_build_root -> build_root(0, 0); active_attachment = 0 }
  :: d_step { /* The store accepts the root, possibly after the holder has stopped. */
       root_put.sequence == root.sequence + 1 && !root.sealed ->
       root.sequence++; root.batches = root_put.batches; root.attachment = root_put.attachment;
       root.start_slot = root_put.start_slot; saved_batches = saved_batches | root.batches;
#ifdef REACH_ROOT_PUT_AFTER_STOP
       check_reached(stopped)
#endif
     }
  :: d_step { /* A response, or a read that finds the put's sequence number. */
       !stopped && root_put.sequence != 0 && root_put.sequence == root.sequence ->
       committed_batches = root_put.batches; active_attachment = root_put.attachment;
       root_put.sequence = 0; root_put.batches = 0; root_put.attachment = 0; root_put.start_slot = 0
     }
#ifdef MUTANT_RESUME_IF_ROOT_PUT_UNSEEN
  :: d_step { !stopped && root_put.sequence > root.sequence -> active_attachment = root.attachment }
#endif
  :: d_step { /* The holder is fenced or gives up, and answers what is pending. */
       !stopped -> stopped = true; refused_batches = issued_batches & ~possibly_applied_batches;
#ifndef MUTANT_SEND_AFTER_SELF_SEAL
       active_attachment = 0
#else
       refused_batches = 0
#endif
     }
#ifndef VARIANT_TOMBSTONES_ONLY
  :: d_step { /* A self-seal needs no fence if it has every batch that was sent. One with a fence is a sealer below. */
       stopped && !root.sealed ->
#ifdef REACH_SELF_SEAL_WITH_SEGMENT_IN_FLIGHT
       check_reached(next_slot > 0 && !contains(occupied_slots, 0) && !is_subset(segments[0], saved_batches));
#endif
#ifdef MUTANT_SELF_SEAL_KEEPS_ROOT
       seal_root(root.batches)
#else
       seal_root(root.batches | all_sent_batches)
#endif
     }
#endif
  od
}

#ifdef MUTANT_ACCEPT_AFTER_CLOSE
#define accepts_batches(id) true
#else
#define accepts_batches(id) (!attachments[id].closed)
#endif

#ifdef MUTANT_READ_AFTER_CLOSE
#define accepts_reads(id) true
#else
#define accepts_reads(id) (!attachments[id].closed)
#endif

#if defined(MUTANT_WRITER_ACCEPTS_GAP)
#define base_batches issued_batches
#elif defined(MUTANT_CONTIGUOUS_WITH_UNSAVED_ROOT)
#define base_batches (root.batches | root_put.batches)
#else
#define base_batches root.batches
#endif
#define is_contiguous(id, batch) is_subset(to_range(0, batch), base_batches | attachments[id].received_batches)

/* Messages arrive in any order. */
#define receive_batch(id, batch) d_step { \
  contains(attachments[id].sent_batches & ~attachments[id].received_batches, batch) && \
  accepts_batches(id) && is_contiguous(id, batch) -> \
  attachments[id].received_batches = attachments[id].received_batches | to_mask(batch) }

#ifdef MUTANT_UNBOUNDED_WINDOW
#define is_window_open true
#else
#define is_window_open (next_slot < WINDOW || is_subset(to_range(0, next_slot - WINDOW + 1), confirmed_slots))
#endif

#ifdef VARIANT_SEGMENTS_OMIT_CLOSED
#define get_appended_batches(id) (attachments[id].closed -> 0 : attachments[id].received_batches)
#else
#define get_appended_batches(id) attachments[id].received_batches
#endif

active proctype stream_writer() {
end:
  do
  :: receive_batch(1, 0) :: receive_batch(1, 1) :: receive_batch(1, 2)
  :: receive_batch(2, 0) :: receive_batch(2, 1) :: receive_batch(2, 2)
  :: d_step { granted_count >= 1 && !attachments[1].closed -> attachments[1].closed = true } /* The answer is lost. */
  :: d_step { granted_count >= 2 && !attachments[2].closed -> attachments[2].closed = true }
  :: d_step {
       read_attachment != 0 && read_slot == NO_SLOT && accepts_reads(read_attachment) ->
#ifdef MUTANT_RESEND_CONFIRMS_READ
       read_slot = 0
#else
       read_slot = next_slot
#endif
     }
  :: d_step {
       next_slot < SLOT_COUNT && is_window_open && !abandoned ->
       segments[next_slot] = (get_appended_batches(1) | get_appended_batches(2)) & ~confirmed_batches; next_slot++
     }
#ifdef MUTANT_ABANDON_DISCARDS_BATCHES
  :: d_step { (tombstone_slots & to_range(0, next_slot)) != 0 -> abandoned = true }
#endif
  od
}

#ifdef MUTANT_REJECTED_RETRY_IS_SUCCESS
#define holds_own_segment(slot) contains(occupied_slots, slot)
#else
#define holds_own_segment(slot) contains(segment_slots, slot)
#endif

active [SLOT_COUNT] proctype slot_requests() {
  byte slot = _pid - 2;
end:
  do
  :: d_step {
       slot < next_slot && !contains(occupied_slots, slot) ->
       segment_slots = segment_slots | to_mask(slot); saved_batches = saved_batches | segments[slot];
#ifdef REACH_SEGMENT_AFTER_SEAL
       check_reached(root.sealed && segments[slot] != 0)
#endif
     }
  :: d_step { !contains(occupied_slots, slot) -> tombstone_slots = tombstone_slots | to_mask(slot) }
  :: d_step {
       slot < next_slot && holds_own_segment(slot) && !contains(confirmed_slots, slot) ->
       assert(slot < read_slot); /* No owner read that arrived after the seal is confirmed. */
       confirmed_slots = confirmed_slots | to_mask(slot); confirmed_batches = confirmed_batches | segments[slot]
     }
  od
}

#if defined(MUTANT_CLOSE_OMITS_CONFIRMED)
#define get_close_answer(id) (attachments[id].received_batches & ~confirmed_batches)
#elif defined(MUTANT_ABANDON_DISCARDS_BATCHES)
#define get_close_answer(id) (abandoned -> confirmed_batches : attachments[id].received_batches)
#else
#define get_close_answer(id) attachments[id].received_batches
#endif

#ifdef MUTANT_SHORT_FENCE
#define FENCE_LENGTH (WINDOW - 1)
#else
#define FENCE_LENGTH WINDOW
#endif

#ifdef MUTANT_FENCE_SKIPS_EARLIER_SLOTS
#define is_filled(slot) is_subset(to_range(slot, slot + FENCE_LENGTH), occupied_slots)
#else
#define is_filled(slot) is_subset(to_range(start_slot, slot + FENCE_LENGTH), occupied_slots)
#endif

#ifdef VARIANT_SEALER_IGNORES_GAPS
#define drop_after_gap(mask) (mask)
#else
#define drop_after_gap(mask) get_prefix(mask)
#endif

#ifdef MUTANT_SEAL_CHANGED_ROOT
#define is_root_unchanged (!root.sealed)
#else
#define is_root_unchanged (!root.sealed && root.sequence == sequence)
#endif

/* Each sealer's root and form of fence are global, so that the REACH_* checks can compare them. */
#define NOT_FENCED 0
#define CLOSED 1
#define TOMBSTONED 2
byte built_batches[2], fence_forms[2];
#define own_batches built_batches[_pid % 2]
#define own_form fence_forms[_pid % 2]

/* An occupied slot never changes here, so one step stands for reading all of them, in any order. */
inline read_segments(end_slot) {
  do
  :: start_slot < end_slot ->
     own_batches = own_batches | (contains(segment_slots, start_slot) -> segments[start_slot] : 0); start_slot++
  :: else -> break
  od;
  own_form = TOMBSTONED
}

/* The fence is complete once every slot from the start slot to WINDOW - 1 past a tombstone is occupied. */
#define complete_fence(slot) d_step { \
  attachment != 0 && slot >= start_slot && slot <= SLOT_COUNT && contains(tombstone_slots, slot) && is_filled(slot) -> \
  read_segments(slot + FENCE_LENGTH); attachment = 0; start_slot = 0 }

active [SEALER_COUNT] proctype sealer() {
  byte sequence, attachment, start_slot;
#ifdef MUTANT_FENCE_FROM_FIRST_EMPTY_SLOT
  byte empty_slot;
#endif
end:
  do
  :: d_step {
       !root.sealed ->
       sequence = root.sequence; own_batches = root.batches; attachment = root.attachment; start_slot = root.start_slot
     };
     if
     :: attachment == 0
#ifndef VARIANT_TOMBSTONES_ONLY
     :: d_step {
          attachment != 0 -> attachments[attachment].closed = true;
          own_batches = own_batches | get_close_answer(attachment); own_form = CLOSED; attachment = 0; start_slot = 0
        }
#endif
#ifdef MUTANT_CLOSE_BY_RESTARTED_WRITER
     :: attachment != 0 /* A new process at the writer's address reports that it has no batches. */
#endif
#ifdef MUTANT_FENCE_FROM_FIRST_EMPTY_SLOT
     :: d_step {
          attachment != 0 -> empty_slot = start_slot;
          do :: contains(segment_slots, empty_slot) -> empty_slot++ :: else -> break od; skip
        };
        d_step { /* The slot that was empty may hold a segment by now. */
          is_filled(empty_slot) -> read_segments(empty_slot + WINDOW); attachment = 0; start_slot = 0; empty_slot = 0
        }
#else
     :: complete_fence(0) :: complete_fence(1) :: complete_fence(2)
     :: complete_fence(3) :: complete_fence(4) :: complete_fence(5)
#endif
     fi;
     d_step { /* The CAS. A takeover then uses the stored root, whichever sealer built it. */
#ifdef REACH_TWO_FENCES_WITH_DIFFERENT_ROOTS
       check_reached(is_root_unchanged && fence_forms[0] == CLOSED && fence_forms[1] == TOMBSTONED &&
                     built_batches[0] != built_batches[1]);
#endif
#ifdef REACH_TWO_TOMBSTONE_FENCES
       check_reached(is_root_unchanged && fence_forms[0] == TOMBSTONED && fence_forms[1] == TOMBSTONED &&
                     own_batches != root.batches);
#endif
       if
       :: is_root_unchanged -> seal_root(drop_after_gap(own_batches))
       :: else
       fi;
#if defined(MUTANT_SEALER_USES_OWN_ROOT)
       /* The response is lost, and the sealed root that is read back has the expected sequence number. */
       assert(!root.sealed || root.sequence != sequence || is_subset(saved_batches, own_batches));
#elif defined(VARIANT_TOMBSTONES_ONLY)
       assert(!root.sealed || root.sequence != sequence || own_batches == root.batches); /* All sealers agree. */
#endif
       sequence = 0; own_batches = 0; own_form = NOT_FENCED
     }
  od
}

#define check_invariant(condition) d_step { !(condition) -> assert(condition) }

active proctype monitor() {
end:
  do
  :: check_invariant(!root.sealed || saved_batches == root.batches) /* Nothing is lost, and nothing lands after the seal. */
  :: check_invariant(saved_batches == get_prefix(saved_batches)) /* One history, without gaps. */
  :: check_invariant(is_subset(confirmed_batches, saved_batches)) /* Only saved batches are acknowledged. */
  :: check_invariant((refused_batches & saved_batches) == 0) /* "Not applied" is final. */
  :: check_invariant((read_batches & saved_batches) == 0) /* No batch confirms a read that arrived after the seal. */
  od
}
