/*
 * Safety model of deleting the segments of a stream that two logs share (docs/protocol.md, rules 16 to 18): collection by
 * the stream writer and by recoverers, racing with attachments, sealers and store readers.
 *
 * The writer that is being recovered may still be running. A segment put may be accepted again after its slot is
 * deleted, and a delete may arrive late and remove a tombstone. A tombstone may appear in any empty slot at any time,
 * which covers the puts of all sealers and recoverers, so that a fence here only waits and reads.
 *
 * Each log has one attachment and one batch. Sets of batches and sets of slots are bit masks. Not modeled: keys
 * (takeover.pml), and root puts in flight other than the one that attaches (seal.pml).
 *
 * MUTANT_* removes a rule and must fail. VARIANT_* replaces a rule and must pass. REACH_* asserts that a state is
 * unreachable and must fail.
 */
#ifndef LOG_COUNT
#define LOG_COUNT 1
#endif
#ifndef SLOT_COUNT
#define SLOT_COUNT 4
#endif
#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 2
#endif
#ifndef RECOVERER_COUNT
#define RECOVERER_COUNT 1
#endif
#ifndef WINDOW
#define WINDOW 2
#endif
#ifndef FENCE_OFFSET
#define FENCE_OFFSET 0 /* 1: a recoverer's fence starts after the highest listed segment, not at it. */
#endif
#define NO_SLOT 255

#if defined(MUTANT_WRITER_CHECKED_BEFORE_ROOT_SAVED) || defined(MUTANT_ROOTS_READ_BEFORE_WRITER_SEALED)
#define VARIANT_HOLDER_CHECKS_WRITER
#endif

#define to_mask(index) (1 << (index))
#define contains(mask, index) (((mask) & to_mask(index)) != 0)
#define min(a, b) ((a) < (b) -> (a) : (b))
#define check_reached(condition) assert(!(condition))

/* The holder's side of an attachment. */
#define NONE 0
#define GRANTED 1 /* The root that names it is in flight. */
#define SAVED 2
#define ACTIVE 3 /* The holder may send. */
#define DROPPED 4

/* A pass over the slots. end_slot is 0 if there is none. */
typedef Scan { byte slot; byte end_slot; byte batches }
typedef Log {
  byte sequence; bool sealed; byte start_slot; byte attachment;
  bool closed; byte pinned_slot = NO_SLOT;
  Scan fence; Scan store_read; byte read_floor
}

Log logs[2];
byte segment_slots, tombstone_slots, root_batches;
byte segments[SLOT_COUNT], next_slot, confirmed_slots, received_batches, confirmed_batches;
byte collected_end; /* Recoverers delete the segments below this slot. */
bool writer_sealed; /* The log of the replica that writes the stream. */

/* Ghosts. */
byte saved_batches; /* In any accepted root or segment. */
byte landed_slots; /* Have held a segment at some time. */

#define names_stream(id) (!logs[id].sealed && (logs[id].attachment == SAVED || logs[id].attachment == ACTIVE))
#define is_empty(slot) (!contains(segment_slots | tombstone_slots, slot))

inline start_scan(scan, first_slot) { scan.slot = first_slot; scan.end_slot = SLOT_COUNT }
inline clear_scan(scan) { scan.slot = 0; scan.end_slot = 0; scan.batches = 0 }
#define is_finished(scan) (scan.end_slot != 0 && scan.slot >= scan.end_slot)

/* One request of a fence. The writer never starts a slot from SLOT_COUNT on, so a fence ends there at the latest. */
#define may_advance_fence(scan) (scan.slot < scan.end_slot && !is_empty(scan.slot))
inline advance_fence(scan, log_mask) {
  if
  :: contains(segment_slots, scan.slot) -> scan.batches = scan.batches | (segments[scan.slot] & log_mask)
#ifdef MUTANT_FENCE_STOPS_AT_TOMBSTONE
  :: else -> scan.end_slot = scan.slot + 1
#else
  :: else -> scan.end_slot = min(scan.end_slot, scan.slot + WINDOW)
#endif
  fi;
  scan.slot++
}

/* A new ETag fails the sealer's CAS and the reader's second read of the root, so both start again. */
inline put_root(id, new_batches) {
  logs[id].sequence++; root_batches = root_batches | (new_batches & to_mask(id));
  saved_batches = saved_batches | root_batches;
#ifndef MUTANT_READ_WITHOUT_ROOT_RECHECK
  clear_scan(logs[id].store_read); logs[id].read_floor = 0;
#endif
  clear_scan(logs[id].fence)
}

inline seal_root(id, new_batches) {
  put_root(id, new_batches);
  logs[id].sealed = true; logs[id].sequence = 0; logs[id].start_slot = 0
}

#define may_commit (logs[id].attachment == ACTIVE && !logs[id].sealed && logs[id].sequence < MAX_SEQUENCE)

/* A holder, and the stream writer's handling of its attachment. */
active [LOG_COUNT] proctype holder() {
  byte id = _pid;
end:
  do
  :: d_step {
#ifdef MUTANT_WRITER_CHECKED_BEFORE_ROOT_SAVED
       !writer_sealed &&
#endif
       logs[id].attachment == NONE ->
       logs[id].attachment = GRANTED; logs[id].pinned_slot = next_slot; logs[id].start_slot = next_slot
     }
  :: d_step {
       logs[id].attachment == GRANTED && !logs[id].sealed -> put_root(id, 0);
#ifdef REACH_ATTACHED_AFTER_COLLECTION
       check_reached(!logs[id].closed && contains(landed_slots & ~segment_slots, logs[id].start_slot));
#endif
#if defined(VARIANT_HOLDER_CHECKS_WRITER) && !defined(MUTANT_WRITER_CHECKED_BEFORE_ROOT_SAVED)
       logs[id].attachment = SAVED
#else
       logs[id].attachment = ACTIVE
#endif
     }
  :: d_step { logs[id].attachment == SAVED && !writer_sealed -> logs[id].attachment = ACTIVE }
  :: d_step {
       logs[id].attachment == ACTIVE && !logs[id].closed && !contains(received_batches, id) ->
       received_batches = received_batches | to_mask(id)
     }
  :: d_step { may_commit -> put_root(id, received_batches); logs[id].start_slot = next_slot }
  :: d_step { may_commit -> put_root(id, received_batches); logs[id].start_slot = 0; logs[id].attachment = DROPPED }
  :: d_step {
       names_stream(id) && logs[id].pinned_slot < logs[id].start_slot -> logs[id].pinned_slot = logs[id].start_slot
     }
  :: d_step { /* A close alone changes nothing, since the holder need not send. */
       logs[id].pinned_slot != NO_SLOT && !names_stream(id) -> logs[id].closed = true; logs[id].pinned_slot = NO_SLOT
     }
  od
}

active [LOG_COUNT] proctype sealer() {
  byte id = _pid - LOG_COUNT;
end:
  do
  :: d_step { names_stream(id) -> logs[id].closed = true; seal_root(id, received_batches) }
  :: d_step { names_stream(id) && logs[id].fence.end_slot == 0 -> start_scan(logs[id].fence, logs[id].start_slot) }
  :: d_step { may_advance_fence(logs[id].fence) -> advance_fence(logs[id].fence, to_mask(id)) }
  :: d_step {
       is_finished(logs[id].fence) ->
#ifdef REACH_BOTH_LOGS_SEALED_BY_TOMBSTONES
       check_reached(logs[1 - id].sealed && !logs[0].closed && !logs[1].closed &&
                     (root_batches | logs[id].fence.batches) == 3);
#endif
       seal_root(id, logs[id].fence.batches)
     }
  od
}

#ifdef MUTANT_DELETE_BELOW_ONE_PIN
#define is_below_pins(slot) (slot < logs[0].pinned_slot)
#else
#define is_below_pins(slot) (slot < logs[0].pinned_slot && slot < logs[1].pinned_slot)
#endif

#ifdef MUTANT_DELETE_UNCONFIRMED
#define writer_may_delete(slot) (slot < next_slot && is_below_pins(slot))
#else
#define writer_may_delete(slot) (contains(confirmed_slots, slot) && is_below_pins(slot))
#endif

#if defined(MUTANT_DELETE_ABOVE_LISTING)
/* The strictest reading of "deletes nothing while a root names the stream": true at the instant of each delete. */
#define recoverer_may_delete(slot) \
  (collected_end != 0 && contains(segment_slots, slot) && !names_stream(0) && !names_stream(1))
#elif defined(MUTANT_RECOVERER_DELETES_TOMBSTONES)
#define recoverer_may_delete(slot) (slot < collected_end)
#else
#define recoverer_may_delete(slot) (slot < collected_end && contains(landed_slots, slot))
#endif

active [SLOT_COUNT] proctype slot_requests() {
  byte slot = _pid - 2 * LOG_COUNT;
end:
  do
  :: d_step {
       slot == next_slot && (slot < WINDOW || contains(confirmed_slots, slot - WINDOW)) ->
       segments[slot] = received_batches & ~confirmed_batches; next_slot++
     }
  :: d_step {
       slot < next_slot && is_empty(slot) ->
#ifdef REACH_SAVED_PAST_TOMBSTONE_OF_OTHER_LOG
       check_reached(logs[0].sealed && !logs[0].closed && contains(segments[slot] & ~saved_batches, 1) &&
                     (tombstone_slots & (to_mask(slot) - 1)) != 0);
#endif
       segment_slots = segment_slots | to_mask(slot); landed_slots = landed_slots | to_mask(slot);
       saved_batches = saved_batches | segments[slot]
     }
  :: d_step { is_empty(slot) -> tombstone_slots = tombstone_slots | to_mask(slot) }
  :: d_step {
       contains(segment_slots & ~confirmed_slots, slot) ->
       confirmed_slots = confirmed_slots | to_mask(slot); confirmed_batches = confirmed_batches | segments[slot]
     }
  :: d_step { /* Rule 21: a tombstone in place of the deletion. */
       contains(segment_slots, slot) && (writer_may_delete(slot) || recoverer_may_delete(slot)) ->
       segment_slots = segment_slots & ~to_mask(slot); tombstone_slots = tombstone_slots | to_mask(slot)
     }
  :: d_step {
       !is_empty(slot) && (writer_may_delete(slot) || recoverer_may_delete(slot)) ->
#ifdef REACH_STREAM_COLLECTED
       check_reached(!writer_may_delete(slot) && segment_slots == to_mask(slot) && segments[slot] != 0 && !logs[0].closed);
#endif
#ifdef REACH_COLLECTED_DURING_FENCE
       check_reached(!writer_may_delete(slot) && logs[0].fence.slot < logs[0].fence.end_slot && slot >= logs[0].fence.slot);
#endif
       segment_slots = segment_slots & ~to_mask(slot); tombstone_slots = tombstone_slots & ~to_mask(slot)
     }
  od
}

#ifdef WITH_READER
#define scan logs[id].store_read
active [LOG_COUNT] proctype store_reader() {
  byte id = _pid - 2 * LOG_COUNT - SLOT_COUNT;
end:
  do
  :: d_step {
       names_stream(id) && scan.end_slot == 0 && contains(saved_batches & ~root_batches, id) ->
       start_scan(scan, logs[id].start_slot); logs[id].read_floor = to_mask(id)
     }
  :: d_step {
       scan.slot < scan.end_slot ->
       if
       :: contains(segment_slots, scan.slot) -> scan.batches = scan.batches | (segments[scan.slot] & to_mask(id))
#ifdef MUTANT_READ_STOPS_AT_TOMBSTONE
       :: contains(tombstone_slots, scan.slot) -> scan.end_slot = scan.slot + 1
#endif
       :: else -> scan.end_slot = min(scan.end_slot, scan.slot + WINDOW)
       fi;
       scan.slot++
     }
  :: d_step { /* The read includes the batch that was saved before it began. */
       is_finished(scan) -> assert(scan.batches == logs[id].read_floor); clear_scan(scan); logs[id].read_floor = 0
     }
  od
}
#undef scan
#endif

#ifdef VARIANT_STALE_LISTING /* A listing is not a snapshot, and may end at any slot that has held a segment. */
#define is_highest_listed(slot) contains(landed_slots, slot)
#else
#define is_highest_listed(slot) ((segment_slots >> (slot)) == 1)
#endif

#ifdef MUTANT_FENCE_FROM_LOWEST_SEGMENT
#define get_fence_start(slot) (contains(segment_slots, 0) -> 0 : slot)
#else
#define get_fence_start(slot) (slot + FENCE_OFFSET)
#endif

#define list_segments(slot) d_step { \
  is_highest_listed(slot) -> listed_end = slot + 1; start_scan(fence, get_fence_start(slot)) }

inline fence_stream() {
  do
  :: d_step { may_advance_fence(fence) -> advance_fence(fence, 0) }
  :: d_step { is_finished(fence) -> clear_scan(fence) }; break
  od;
  skip
}

/* One read for each root. While a root names the stream, the recoverer reads it again later. */
inline read_roots() {
#ifdef MUTANT_DELETE_WITHOUT_READING_ROOTS
  skip
#elif LOG_COUNT == 1
  !names_stream(0)
#else
  !names_stream(0); !names_stream(1)
#endif
}

#if RECOVERER_COUNT > 0
active [RECOVERER_COUNT] proctype recoverer() {
#ifdef VARIANT_HOLDER_CHECKS_WRITER
  /* No listing and no fence: a holder that attaches later finds the writer's log sealed, and sends nothing. */
#ifdef MUTANT_ROOTS_READ_BEFORE_WRITER_SEALED
  read_roots(); writer_sealed = true;
#else
  writer_sealed = true; read_roots();
#endif
  collected_end = SLOT_COUNT
#else
  /* In this order: list the slots, fence the stream, read the roots, and delete up to the highest listed segment. */
  byte listed_end;
  Scan fence;
  if
  :: list_segments(0) :: list_segments(1) :: list_segments(2) :: list_segments(3) :: list_segments(4)
  fi;
#if defined(MUTANT_ROOTS_READ_BEFORE_FENCE)
  read_roots(); fence_stream();
#elif defined(MUTANT_DELETE_WITHOUT_FENCE)
  read_roots();
#else
  fence_stream(); read_roots();
#endif
  atomic { collected_end = (listed_end > collected_end -> listed_end : collected_end); listed_end = 0 }
#endif
}
#endif

/* Once a root is sealed, it has every saved batch of its log: nothing is lost, and nothing lands later. */
#define is_complete(id) (!logs[id].sealed || contains(root_batches, id) == contains(saved_batches, id))

active proctype monitor() {
end:
  d_step { !is_complete(0) || !is_complete(1) -> assert(is_complete(0) && is_complete(1)) }
}
