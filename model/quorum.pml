/*
 * Safety model of a stream whose slots are in three zonal buckets (docs/protocol.md, rules 28 to 32), with root commits in the
 * regional bucket as its fallback. One log, one attachment, a sealer that closes or fences, and a store reader.
 *
 * Each d_step is one request to one bucket, or one message. A put lands at any later time or never, which covers a bucket
 * that is slow or unreachable. A tombstone may appear in any empty copy at any time, which covers other sealers.
 *
 * WITH_DATA_LOSS lets bucket 0 return to an empty state, or to one before the marker that the root names.
 * WITH_TWO_BUCKETS omits bucket 2 from the stream, so that one answer shows a segment unsaved.
 * WITH_RECENT_ROLLBACK lets it lose any slots and keep its markers, while every scan gets the answers of the other two.
 *
 * Sets of slots and buckets are bit masks. Not modeled: keys, listings, reservations, liveness.
 * Each MUTANT_* macro removes one rule, and each REACH_* macro names a reachable state; check.sh expects a violation for each.
 */
#ifndef SLOT_COUNT
#define SLOT_COUNT 2
#endif
#ifndef BATCH_COUNT
#define BATCH_COUNT 2
#endif
#ifndef WINDOW
#define WINDOW 2
#endif
#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 1
#endif
#ifndef MAX_MARKER
#define MAX_MARKER 1
#endif
#define NO_SLOT 255

#define max(a, b) ((a) > (b) -> (a) : (b))
#define to_mask(index) (1 << (index))
#define contains(mask, index) (((mask) & to_mask(index)) != 0)
#define add(mask, index) mask = mask | to_mask(index)
#define remove(mask, index) mask = mask & ~to_mask(index)
#define count_copies(masks, slot) (contains(masks[0], slot) + contains(masks[1], slot) + contains(masks[2], slot))

typedef Root { byte sequence; bool sealed; bool detached; byte last_batch; byte start_slot; byte marker = 1 }
/* A segment has the batches in (first_batch, last_batch]. */
typedef Segment { byte first_batch; byte last_batch }

/* The store. Only bucket 0 can lose its markers, so the others' are omitted. */
Root root;
byte segment_slots[3], tombstone_slots[3];
byte markers = 2; /* The set {1}. */
bool has_lost_data;
#define is_occupied(bucket, slot) contains(segment_slots[bucket] | tombstone_slots[bucket], slot)

/* The holder. */
byte issued_batch, sent_batch;
bool has_detached;

/* The stream writer. */
Segment segments[SLOT_COUNT];
byte next_slot, confirmed_slots, confirmed_batch, accepted_slots[3], counted_slots;
byte writer_marker = 1;
bool closed;

/* Ghosts. */
byte observed_batch; /* The highest batch that a client or a store reader has seen as saved. */
bool erasure_complete;

#ifdef MUTANT_ROOT_OMITS_UNCONFIRMED
#define root_batch max(confirmed_batch, root.last_batch)
#else
#define root_batch issued_batch
#endif
#define build_root() root_pending = true; next_last = root_batch; next_start = next_slot; next_marker = writer_marker

active proctype holder() {
  bool root_pending;
  byte next_last, next_start, next_marker;
end:
  do
  :: d_step { issued_batch < BATCH_COUNT -> issued_batch++; sent_batch = (has_detached || closed -> sent_batch : issued_batch) }
  :: d_step { !root_pending && root.sequence < MAX_SEQUENCE -> build_root() }
  :: d_step { !root_pending && root.sequence < MAX_SEQUENCE -> build_root(); has_detached = true }
  :: d_step {
       root_pending && !root.sealed ->
       root.sequence++; root.last_batch = next_last; root.start_slot = next_start; root.marker = next_marker;
       root.detached = has_detached; observed_batch = max(observed_batch, next_last);
       root_pending = false; next_last = 0; next_start = 0; next_marker = 0
     }
  od
}

#define is_window_open (next_slot < WINDOW || contains(confirmed_slots, next_slot - WINDOW))

active proctype stream_writer() {
  bool marker_pending;
end:
  do
  :: d_step {
       !closed && next_slot < SLOT_COUNT && is_window_open && sent_batch > max(confirmed_batch, root.last_batch) ->
       segments[next_slot].first_batch = confirmed_batch; segments[next_slot].last_batch = sent_batch; next_slot++
     }
  :: d_step { !marker_pending && writer_marker < MAX_MARKER -> marker_pending = true; add(markers, writer_marker + 1) }
#ifdef MUTANT_MARKER_WITHOUT_PREDECESSOR
  :: d_step { marker_pending -> marker_pending = false; writer_marker++ }
#else
  :: d_step { marker_pending && contains(markers, writer_marker) -> marker_pending = false; writer_marker++ }
#endif
#ifdef WITH_DATA_LOSS
  :: d_step { !has_lost_data -> has_lost_data = true; markers = 0; segment_slots[0] = 0; tombstone_slots[0] = 0 }
  :: d_step { !has_lost_data -> has_lost_data = true; markers = markers & (to_mask(root.marker) - 1); tombstone_slots[0] = 0 }
#endif
  od
}

#ifdef WITH_TWO_BUCKETS
#define is_member(bucket) (bucket != 2)
#define QUORUM_SIZE 1
#else
#define is_member(bucket) true
#define QUORUM_SIZE 2
#endif

#ifdef WITH_ERASURE /* Rule 21 puts a tombstone in a copy with an unresolved attempt, so each put lands once. */
#define may_land(bucket) (!contains(accepted_slots[bucket], slot))
#else
#define may_land(bucket) is_member(bucket)
#endif

#ifdef WITHOUT_COLLECTION
#define is_unpinned false
#else
#define is_unpinned (root.sealed || slot < root.start_slot || root.detached)
#endif

#define handle_copy(bucket) \
     d_step { slot < next_slot && !is_occupied(bucket, slot) && may_land(bucket) -> \
       add(segment_slots[bucket], slot); add(accepted_slots[bucket], slot) } \
  :: d_step { !is_occupied(bucket, slot) -> add(tombstone_slots[bucket], slot) } \
  :: d_step { contains(segment_slots[bucket], slot) && is_unpinned -> remove(segment_slots[bucket], slot) }

#define counted_acceptances (contains(counted_slots, slot) + contains(accepted_slots[1], slot) + contains(accepted_slots[2], slot))
#if defined(MUTANT_ONE_COPY_CONFIRMS)
#define may_confirm (counted_acceptances >= 1)
#elif defined(MUTANT_WRITER_IGNORES_MARKER)
#define may_confirm (count_copies(accepted_slots, slot) >= 2)
#else
#define may_confirm (counted_acceptances >= 2 || count_copies(accepted_slots, slot) == 3)
#endif

#ifdef MUTANT_MARKER_READ_BEFORE_ANSWER
#undef counted_acceptances
#define counted_acceptances (contains(counted_slots & accepted_slots[0], slot) + contains(accepted_slots[1], slot) + contains(accepted_slots[2], slot))
#define may_read_marker (slot < next_slot)
#else
#define may_read_marker contains(accepted_slots[0], slot)
#endif

#define slot (_pid - 2)
active [SLOT_COUNT] proctype slot_requests() {
end:
  do
  :: handle_copy(0) :: handle_copy(1) :: handle_copy(2)
  :: d_step { may_read_marker && contains(markers, writer_marker) -> add(counted_slots, slot) }
  :: d_step {
       !contains(confirmed_slots, slot) && may_confirm ->
       add(confirmed_slots, slot); confirmed_batch = max(confirmed_batch, segments[slot].last_batch);
       observed_batch = max(observed_batch, confirmed_batch)
     }
#if defined(WITH_RECENT_ROLLBACK) || defined(REACH_UNDETECTABLE_ROLLBACK)
  :: d_step { is_occupied(0, slot) -> remove(segment_slots[0], slot); remove(tombstone_slots[0], slot) }
#endif
#ifdef MUTANT_DELETE_NAME_IN_ALL_BUCKETS /* The collector finds a segment in bucket 0, and deletes its name in bucket 1. */
  :: d_step { contains(segment_slots[0] & tombstone_slots[1], slot) && is_unpinned -> remove(tombstone_slots[1], slot) }
  :: d_step { contains(segment_slots[0] & tombstone_slots[2], slot) && is_unpinned -> remove(tombstone_slots[2], slot) }
#endif
  od
}
#undef slot

/* A marker read that begins after an answer succeeds only if the marker existed at that answer. */
#ifdef MUTANT_SCAN_IGNORES_MARKER
#define is_counted(bucket) true
#else
#define is_counted(bucket) (is_member(bucket) && (bucket != 0 || contains(markers, marker)))
#endif

#if defined(WITH_RECENT_ROLLBACK) && !defined(MUTANT_SCAN_OMITS_THIRD_ANSWER)
#define has_awaited_answers (answered_buckets == 7)
#else
#define has_awaited_answers true
#endif

/* Slots from SLOT_COUNT on never hold a segment, so a scan ends there at the latest. */
#define is_scanning (slot < end_slot && slot < SLOT_COUNT)
#define read_copy(bucket, is_ready) d_step { \
  is_scanning && !contains(answered_buckets, bucket) && (is_ready) -> \
  add(answered_buckets, bucket); \
  if \
  :: contains(segment_slots[bucket], slot) -> has_segment = true; segment_count = segment_count + is_counted(bucket) \
  :: else -> other_count = other_count + is_counted(bucket) \
  fi }
#define end_window() end_slot = (end_slot == NO_SLOT -> slot + WINDOW : end_slot)
#define extend_tail() tail = (segments[slot].first_batch <= tail -> max(tail, segments[slot].last_batch) : tail)
#define advance_slot() slot++; answered_buckets = 0; has_segment = false; segment_count = 0; other_count = 0
#define start_scan() sequence = root.sequence; tail = root.last_batch; marker = root.marker; \
  slot = root.start_slot; end_slot = (root.detached -> 0 : NO_SLOT)

#ifndef WITHOUT_SEALER
#ifdef MUTANT_SEAL_OMITS_SINGLE_COPY
#define includes_segment (segment_count >= 2)
#else
#define includes_segment has_segment
#endif
#ifdef MUTANT_ONE_TOMBSTONE_FENCES
#define FENCING_COPY_COUNT 1
#else
#define FENCING_COPY_COUNT QUORUM_SIZE
#endif

active proctype sealer() {
  byte sequence, tail, marker, slot, end_slot, answered_buckets, segment_count, other_count;
  bool has_segment;
  d_step { start_scan() };
end:
  do
  :: read_copy(0, is_occupied(0, slot)) :: read_copy(1, is_occupied(1, slot)) :: read_copy(2, is_occupied(2, slot))
  :: d_step { /* A slot can get no other segment, so any copy decides it. */
       is_scanning && includes_segment ->
#ifdef MUTANT_WINDOW_FROM_SPLIT_SLOT
       if :: other_count > 0 -> end_window() :: else fi;
#endif
       extend_tail(); advance_slot()
     }
  :: d_step {
       is_scanning && !includes_segment && segment_count + other_count >= FENCING_COPY_COUNT && has_awaited_answers ->
       end_window(); advance_slot()
     }
  :: d_step { /* The writer closes the attachment, and returns every batch that it has received. */
       is_scanning && answered_buckets == 0 -> closed = true; tail = max(tail, sent_batch); slot = 0; end_slot = 0
     }
  :: d_step {
       !is_scanning && !root.sealed && sequence == root.sequence ->
       root.sealed = true; root.last_batch = tail; tail = 0; marker = 0; slot = 0; end_slot = 0
     }
  od
}
#endif

#ifdef WITH_READER
#ifdef WITH_RECENT_ROLLBACK /* The reader waits for the puts that are in flight to the other two buckets. */
#define may_skip_single_copy (other_count >= 2 && contains(settled_slots, slot))
#elif defined(MUTANT_READ_OMITS_SINGLE_COPY)
#define may_skip_single_copy (segment_count == 1 && other_count >= 1)
#else
#define may_skip_single_copy (other_count >= QUORUM_SIZE)
#endif
#ifdef MUTANT_READ_RETURNS_SINGLE_COPY
#define PROVING_COPY_COUNT 1
#else
#define PROVING_COPY_COUNT 2
#endif

active proctype store_reader() {
  byte read_floor, sequence, tail, proven_batch, marker, slot, end_slot, answered_buckets, segment_count, other_count, settled_slots;
  bool has_segment;
  d_step {
    !root.sealed -> read_floor = observed_batch; proven_batch = root.last_batch; start_scan();
#ifdef WITH_RECENT_ROLLBACK
    settled_slots = (segment_slots[1] | tombstone_slots[1]) & (segment_slots[2] | tombstone_slots[2]);
    settled_slots = settled_slots & ~((segment_slots[1] & tombstone_slots[2]) | (segment_slots[2] & tombstone_slots[1]))
#endif
  };
end:
  do
  :: read_copy(0, true) :: read_copy(1, true) :: read_copy(2, true)
#ifdef MUTANT_READ_WRITES_BACK
  :: d_step { has_segment && !is_occupied(1, slot) -> add(segment_slots[1], slot) }
#endif
  :: d_step { is_scanning && !has_segment && other_count >= QUORUM_SIZE && has_awaited_answers -> end_window(); advance_slot() }
  :: d_step { is_scanning && has_segment && may_skip_single_copy -> advance_slot() }
  :: d_step {
       is_scanning && has_segment ->
       proven_batch = (segment_count >= PROVING_COPY_COUNT -> max(proven_batch, segments[slot].last_batch) : proven_batch);
       extend_tail(); advance_slot()
     }
  :: d_step {
       !is_scanning && marker != 0 ->
       if
       :: !root.sealed && sequence == root.sequence && tail <= proven_batch ->
          assert(tail >= read_floor); observed_batch = max(observed_batch, tail)
       :: else
       fi;
       read_floor = 0; sequence = 0; tail = 0; proven_batch = 0; marker = 0; slot = 0; end_slot = 0; settled_slots = 0
     }
  od
}
#endif

/* Each copy is a tombstone, or was deleted after its put had been resolved. A bucket that loses tombstones needs the sweeps. */
#define is_purged(bucket) (segment_slots[bucket] == 0 && (tombstone_slots[bucket] | accepted_slots[bucket]) == to_mask(SLOT_COUNT) - 1)
#ifdef MUTANT_ERASURE_IN_TWO_BUCKETS
#define PURGED_BUCKET_COUNT 2
#else
#define PURGED_BUCKET_COUNT 3
#endif
#define check_invariant(condition) d_step { !(condition) -> assert(condition) }

active proctype monitor() {
end:
  do
#ifdef WITH_ERASURE
  :: d_step { !erasure_complete && is_purged(0) + is_purged(1) + is_purged(2) >= PURGED_BUCKET_COUNT -> erasure_complete = true }
  :: check_invariant(!erasure_complete || ((has_lost_data || segment_slots[0] == 0) && (segment_slots[1] | segment_slots[2]) == 0))
#endif
  :: check_invariant(!root.sealed || observed_batch <= root.last_batch) /* Nothing is lost, and nothing is saved after the seal. */
  od
}
