/*
 * Safety model of one key that moves between two logs which share one stream (docs/protocol.md, rules 2, 3, 7, 8, 13, 17
 * and 19): release and takeover through the stream, runs, store reads, owner reads and the store's audit trail.
 *
 * Both logs are attached from the beginning, and a seal is one step; seal.pml justifies that. A batch has one record.
 * Sets of records are bit masks, in which each log has four bits. Not modeled: checkpoints, custody and concurrent
 * takeovers (fencing.pml), and deletion (collection.pml).
 *
 * MUTANT_* removes a rule and must fail. VARIANT_* replaces a rule and must pass. REACH_* asserts that a state is
 * unreachable and must fail.
 */
#ifndef SLOT_COUNT
#define SLOT_COUNT 3
#endif
#ifndef MAX_ROUND
#define MAX_ROUND 2
#endif
#ifndef MAX_VERSION
#define MAX_VERSION 2
#endif
#ifndef MAX_ROOT_PUTS
#define MAX_ROOT_PUTS 1
#endif
#define WINDOW 2
#define RECORDS_PER_LOG 4
#define RELEASE 0
#define NO_SLOT 255

#define to_mask(index) (1 << (index))
#define to_range(first, end) (to_mask(end) - to_mask(first))
#define contains(mask, index) (((mask) & to_mask(index)) != 0)
#define is_subset(part, whole) (((part) & ~(whole)) == 0)
#define get_prefix(mask) ((mask) & ~((mask) + 1))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define get_offset(id) (RECORDS_PER_LOG * (id))
#define get_log_mask(id) (15 << get_offset(id))

typedef Head { byte round = 1; byte log_id; byte base_version }
typedef Root { byte sequence; bool sealed; byte records; byte start_slot }
typedef Record { byte round; byte version } /* A write, or a release if the version is RELEASE. */

/* The store. */
Head head;
Root roots[2];
byte segment_slots, tombstone_slots;
#define occupied_slots (segment_slots | tombstone_slots)

/* The holders. A run's record has no batch number and is never sent to the stream writer. */
Record records[2 * RECORDS_PER_LOG];
byte issued_records, run_records, root_put_count;
byte rounds[2] = { 1, 0 }; /* Round 0: this replica has no live round. */
byte versions[2];

/* The stream writer. */
byte segments[SLOT_COUNT], next_slot, received_records, confirmed_records, confirmed_slots;
bool closed[2];

/* Ghosts. */
byte landed_records, saved_version, highest_landed_round;
byte stale_read_slot = NO_SLOT; /* The first slot that would confirm an owner read whose answer is stale. */

byte index; /* 0 between steps. */
#define check_reached(condition) assert(!(condition))

/* Whether `mask` has log 0's first write, of round 1, while a write of a higher round has landed. */
#define has_lower_round_copy(mask) (contains(mask, 0) && records[0].version == 1 && highest_landed_round > 1)

/* What an outside checker verifies for each accepted put. A record lands in the first accepted put that has it. */
inline audit_put(put_records) {
  for (index : 0 .. 2 * RECORDS_PER_LOG - 1) {
    if
    :: contains(put_records & ~landed_records, index) ->
       assert(records[index].round == head.round); /* No record lands once a higher round exists. */
       if
       :: records[index].version != RELEASE ->
          assert(records[index].version == saved_version + 1); /* One history, with no fork and no gap. */
          saved_version++; highest_landed_round = records[index].round
       :: else
       fi
    :: else
    fi
  };
  index = 0; landed_records = landed_records | put_records
}

/* Advances `version` over the writes of one round that follow it without a gap, and looks for that round's release. */
inline replay_records(visible, key_round, version, released) {
  for (index : 0 .. 2 * RECORDS_PER_LOG - 1) {
    if
    :: contains(visible, index) && records[index].round == key_round ->
       released = released || records[index].version == RELEASE;
       version = (records[index].version == version + 1 -> version + 1 : version)
    :: else
    fi
  };
  index = 0
}

inline take_over(new_log, base) {
  assert(base == saved_version); /* A takeover carries forward every saved write, and no other. */
  head.round++; head.log_id = new_log; head.base_version = base;
  rounds[new_log] = head.round; versions[new_log] = base
}

/* A missing run is no gap in the batch numbers. */
#define get_contiguous(mask, id) \
  ((mask) & (get_prefix((((mask) | run_records) & get_log_mask(id)) >> get_offset(id)) << get_offset(id)))
#define get_next_record(id) ((issued_records & get_log_mask(id)) + to_mask(get_offset(id)))
#define known_saved_records(id) ((confirmed_records | roots[id].records) & get_log_mask(id))

inline issue_record(id, new_version) {
  index = get_offset(id);
  do :: contains(issued_records, index) -> index++ :: else -> break od;
  assert(index < get_offset(id + 1));
  records[index].round = rounds[id]; records[index].version = new_version;
  issued_records = issued_records | to_mask(index); index = 0
}

/* Owner reads that would return `answer`. A stale one must be confirmed neither by the root nor by a later slot. */
#define read_as_owner(condition, answer) d_step { \
  (condition) && (answer) < saved_version && (!roots[id].sealed || (!closed[id] && stale_read_slot == NO_SLOT)) -> \
  assert(roots[id].sealed); stale_read_slot = next_slot }

#define may_write (rounds[id] != 0 && versions[id] < MAX_VERSION)

active [2] proctype holder() {
  byte id = _pid, put_records, put_start_slot;
#ifdef MUTANT_READ_CHECKS_RELEASE_IN_ROOT
  byte release_record;
#endif
end:
  do
  :: d_step { may_write -> versions[id]++; issue_record(id, versions[id]) }
#ifndef VARIANT_RUN_REFERENCE_IN_BATCH
  :: d_step { /* A large write. In the variant, it is an ordinary batch that references a stored run. */
       may_write && run_records == 0 -> run_records = get_next_record(id); versions[id]++; issue_record(id, versions[id])
     }
#endif
  :: d_step {
       rounds[id] != 0 && rounds[id] < MAX_ROUND ->
#ifdef MUTANT_READ_CHECKS_RELEASE_IN_ROOT
       release_record = get_next_record(id);
#endif
       issue_record(id, RELEASE); rounds[id] = 0
     }
  :: d_step { /* A root has all records so far, and references the run. */
       put_records == 0 && root_put_count < MAX_ROOT_PUTS && (issued_records & get_log_mask(id)) != 0 ->
       root_put_count++; put_records = issued_records & get_log_mask(id); put_start_slot = next_slot
     }
  :: d_step {
       put_records != 0 && !roots[id].sealed ->
       roots[id].sequence++; roots[id].records = put_records; roots[id].start_slot = put_start_slot;
       audit_put(put_records);
#ifdef REACH_LOWER_ROUND_COPY_IN_ROOT
       check_reached(has_lower_round_copy(put_records) && next_slot == 0);
#endif
       put_records = 0; put_start_slot = 0
     }
  :: read_as_owner(rounds[id] != 0, versions[id]) /* The answer includes unconfirmed writes, and waits for them. */
#ifdef MUTANT_READ_CHECKS_RELEASE_IN_ROOT
  :: read_as_owner(release_record != 0 && !is_subset(release_record, known_saved_records(id)), versions[id])
#endif
#ifdef MUTANT_READ_OMITS_UNCONFIRMED_WRITES
  :: read_as_owner(rounds[id] == 1 && known_saved_records(id) == 0, 0)
#endif
  :: d_step { /* A planned handoff: the holder supplies the state to the other replica once the release is saved. */
       head.log_id == id && head.round < MAX_ROUND && rounds[id] == 0 && rounds[1 - id] == 0 && issued_records != 0 &&
#ifdef MUTANT_HANDOFF_WHEN_RELEASE_RECEIVED
       is_subset(issued_records & get_log_mask(id), received_records) ->
#else
       is_subset(issued_records & get_log_mask(id), known_saved_records(id)) ->
#endif
       take_over(1 - id, versions[id])
     }
  od
}

/* The next batch of a log. The records after a run wait until a root that references the run is saved. */
#define get_next_batch(id) \
  ((get_prefix(((received_records | run_records) & get_log_mask(id)) >> get_offset(id)) + 1) << get_offset(id))
#ifdef MUTANT_RECORDS_PASS_RUN
#define awaits_run(id) false
#else
#define awaits_run(id) ((run_records & get_log_mask(id) & ~roots[id].records & (get_next_batch(id) - 1)) != 0)
#endif
#define receive_batch(id) d_step { \
  !closed[id] && (get_next_batch(id) & issued_records & get_log_mask(id)) != 0 && !awaits_run(id) -> \
  received_records = received_records | get_next_batch(id) }

#ifdef VARIANT_CLOSE_AWAITS_SLOTS
/* The writer answers a close only when no segment with the log's batches is unresolved. */
#define VARIANT_SEGMENTS_OMIT_CLOSED
#define is_resolved(slot, id) \
  (slot >= next_slot || contains(confirmed_slots, slot) || (segments[slot] & get_log_mask(id)) == 0)
#define may_close(id) (is_resolved(0, id) && is_resolved(1, id) && is_resolved(2, id) && is_resolved(SLOT_COUNT - 1, id))
#else
#define may_close(id) true
#endif

#ifdef VARIANT_SEGMENTS_OMIT_CLOSED
#define omitted_records (confirmed_records | (closed[0] -> get_log_mask(0) : 0) | (closed[1] -> get_log_mask(1) : 0))
#else
#define omitted_records confirmed_records
#endif

active proctype stream_writer() {
end:
  do
  :: receive_batch(0)
  :: receive_batch(1)
  :: d_step {
       next_slot < SLOT_COUNT && (next_slot < WINDOW || contains(confirmed_slots, next_slot - WINDOW)) ->
       segments[next_slot] = received_records & ~omitted_records; next_slot++
     }
  od
}

active [SLOT_COUNT] proctype slot_requests() {
  byte slot = _pid - 3;
end:
  do
  :: d_step {
       slot < next_slot && !contains(occupied_slots, slot) ->
       segment_slots = segment_slots | to_mask(slot); audit_put(segments[slot]);
#ifdef REACH_LOWER_ROUND_COPY_AFTER_CLOSE
       check_reached(has_lower_round_copy(segments[slot]) && closed[0])
#endif
#ifdef REACH_LOWER_ROUND_COPY_AFTER_TOMBSTONES
       check_reached(has_lower_round_copy(segments[slot]) && roots[0].sealed && !closed[0] && rounds[0] == 1)
#endif
#ifdef REACH_LOWER_ROUND_COPY_AFTER_RELEASE
       check_reached(has_lower_round_copy(segments[slot]) && !roots[0].sealed && !roots[1].sealed && root_put_count == 0)
#endif
#ifdef REACH_SEGMENT_OF_BOTH_LOGS
       check_reached((segments[slot] & get_log_mask(0)) != 0 && (segments[slot] & get_log_mask(1)) != 0)
#endif
     }
  :: d_step {
       contains(segment_slots & ~confirmed_slots, slot) ->
       assert(slot < stale_read_slot);
       confirmed_slots = confirmed_slots | to_mask(slot); confirmed_records = confirmed_records | segments[slot]
     }
  od
}

inline seal_root(id, batches) {
  roots[id].records = get_contiguous(roots[id].records | (batches & get_log_mask(id)), id);
  roots[id].sealed = true; audit_put(roots[id].records)
}

inline put_tombstones(id) {
  end_slot = SLOT_COUNT;
  for (index : roots[id].start_slot .. end_slot - 1) {
    if
    :: contains(segment_slots, index) -> fenced_records = fenced_records | segments[index]
    :: else -> tombstone_slots = tombstone_slots | to_mask(index); end_slot = min(end_slot, index + WINDOW)
    fi
  };
  end_slot = 0
}

#define seal_by_close(id) d_step { \
  !roots[id].sealed && may_close(id) -> closed[id] = true; seal_root(id, received_records) }
#define seal_by_tombstones(id) d_step { \
  !roots[id].sealed -> put_tombstones(id); seal_root(id, fenced_records); fenced_records = 0 }

active proctype sealer() {
  byte fenced_records, end_slot;
end:
  do
  :: seal_by_close(0) :: seal_by_tombstones(0)
  :: seal_by_close(1) :: seal_by_tombstones(1)
  od
}

#if defined(MUTANT_TAKEOVER_WITHOUT_ROOT_RECHECK) || defined(VARIANT_RUN_REFERENCE_IN_BATCH)
#define may_take_over true
#else
#define may_take_over (sealed || is_root_unchanged)
#endif
#define is_root_unchanged (roots[id].sequence == sequence && roots[id].sealed == sealed)

#ifdef MUTANT_TAKEOVER_WITHOUT_ROUND_END
#define has_round_ended true
#else
#define has_round_ended (sealed || released)
#endif

/* Reads the head, the root, the slots and the root again. The result serves a store read, and then a takeover. */
active proctype reader() {
  byte read_floor, round, id, version, sequence, visible, slot, last_slot;
  bool sealed, released, ended;
end:
  do
  :: d_step { read_floor = saved_version; round = head.round; id = head.log_id; version = head.base_version };
     d_step {
       sequence = roots[id].sequence; sealed = roots[id].sealed; visible = roots[id].records;
       slot = (sealed -> SLOT_COUNT : roots[id].start_slot); last_slot = SLOT_COUNT - 1
     };
     do
     :: d_step {
          slot <= last_slot ->
          if
          :: contains(segment_slots, slot) -> visible = visible | (segments[slot] & get_log_mask(id))
          :: else -> last_slot = min(last_slot, slot + WINDOW - 1)
          fi;
          slot++
        }
     :: d_step {
          slot > last_slot ->
#ifndef MUTANT_READER_ACCEPTS_GAP
          visible = get_contiguous(visible, id);
#endif
          replay_records(visible, round, version, released);
          /* A store read is valid if the root and the head are unchanged. */
          assert(!is_root_unchanged || head.round != round || (read_floor <= version && version <= saved_version));
          ended = may_take_over && has_round_ended; version = (ended -> version : 0);
          read_floor = 0; released = false; sequence = 0; sealed = false; visible = 0; slot = 0; last_slot = 0
        };
        break
     od;
     atomic { /* The head's CAS, by the other replica. */
       if
       :: ended && head.round == round && round < MAX_ROUND && rounds[1 - id] == 0 ->
          take_over(1 - id, version);
#ifdef REACH_TAKEOVER_THROUGH_STREAM
          check_reached(version > 0 && root_put_count == 0 && !roots[id].sealed);
#endif
#ifdef REACH_TAKEOVER_WITH_RUN
          check_reached(run_records != 0 && !roots[id].sealed && roots[id].records != issued_records);
#endif
#ifdef REACH_KEY_RETURNS
          check_reached(head.round == 3 && root_put_count == 0 && !roots[0].sealed && !roots[1].sealed && version > 0);
#endif
       :: else
       fi;
       round = 0; id = 0; ended = false; version = 0
     }
  od
}
