/*
 * Safety model of what an attached log may forget (docs/protocol.md; rules 6, 8, 9, 12, 13 and 17): runs that a
 * batch references, merges and their deletions, checkpoints, custody, and a reader that finds a changed root.
 *
 * One key moves from this log to a successor. Batches land in order, and a seal is one step; seal.pml and
 * collection.pml justify that. Sets of versions and of runs are bit masks.
 *
 * MUTANT_* removes a rule and must fail. REACH_* asserts that a state is unreachable and must fail.
 */
#ifndef MAX_VERSION
#define MAX_VERSION 2
#endif
#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 2
#endif
#define MAX_BATCH (MAX_VERSION + 2)
#define RUN_COUNT 2
#define ACQUIRED 0
#define RELEASED 1
#define DROPPED 2

/* The versions in (after, last]. */
#define to_range(after, last) ((1 << (last)) - (1 << (after)))
#define is_subset(part, whole) (((part) & ~(whole)) == 0)
#define get_run_writes(mask) ((((mask) & 1) != 0 -> run_writes[0] : 0) | (((mask) & 2) != 0 -> run_writes[1] : 0))

typedef Batch { byte writes; byte runs; byte version; byte listing }
typedef Root { byte writes; byte runs; byte last_batch }

/* The store. The slots have the batches in (deleted_batch, landed_batch]. */
Root root;
byte root_sequence, head_version, stored_runs, run_writes[RUN_COUNT], deleted_batch, landed_batch;
bool sealed, taken_over, acquire_landed;

/* The holder. `next_root` is what a root would have if it were built now. */
Batch batches[MAX_BATCH + 1];
Root next_root, put_root;
byte version, base_version, confirmed_batch, run_count, put_garbage, garbage;
bool put_in_flight;

byte index, visible_writes, visible_runs; /* 0 between steps. */
#define saved_version (batches[landed_batch].version)
#define logged (batches[next_root.last_batch].version)
#define logged_listing (batches[next_root.last_batch].listing)

inline copy_root(target, source) {
  target.writes = source.writes; target.runs = source.runs; target.last_batch = source.last_batch
}
inline clear_root(target) { target.writes = 0; target.runs = 0; target.last_batch = 0 }

inline append_batches(target) {
  for (index : target.last_batch + 1 .. landed_batch) {
    target.writes = target.writes | batches[index].writes; target.runs = target.runs | batches[index].runs
  };
  target.last_batch = landed_batch; index = 0
}

inline check_store() {
  visible_writes = root.writes; visible_runs = root.runs;
  for (index : root.last_batch + 1 .. landed_batch) {
    visible_writes = visible_writes | batches[index].writes; visible_runs = visible_runs | batches[index].runs
  };
  assert(is_subset(visible_runs, stored_runs));
  assert(taken_over ||
         (to_range(0, head_version) | visible_writes | get_run_writes(visible_runs)) == to_range(0, saved_version));
  assert(batches[landed_batch].listing != DROPPED || acquire_landed); /* Some log lists the key. */
  index = 0; visible_writes = 0; visible_runs = 0
}

inline build_batch(new_writes, new_runs, new_listing) {
  next_root.last_batch++; next_root.writes = next_root.writes | new_writes;
  index = next_root.last_batch;
  batches[index].writes = new_writes; batches[index].runs = new_runs;
  batches[index].version = version; batches[index].listing = new_listing; index = 0; visible_writes = 0
}

#ifdef MUTANT_DROP_WHEN_ACQUIRE_SENT
#define may_drop taken_over
#else
#define may_drop acquire_landed
#endif
#ifdef MUTANT_CHECKPOINT_OF_SENT_BATCH
#define checkpoint_version logged
#else
#define checkpoint_version (batches[confirmed_batch].version)
#endif
#ifdef MUTANT_DELETE_RUN_THAT_NO_ROOT_REFERENCES
#define deletable_runs (stored_runs & ~(next_root.runs | put_root.runs | root.runs))
#else
#define deletable_runs (stored_runs & garbage)
#endif

active proctype holder() {
end:
  do
  :: d_step { logged_listing == ACQUIRED && version < MAX_VERSION -> version++ }
  :: d_step { version > logged -> visible_writes = to_range(logged, version); build_batch(visible_writes, 0, ACQUIRED) }
  :: d_step { /* A large write. */
       version > logged && is_subset(to_range(logged, version), get_run_writes(next_root.runs)) ->
       build_batch(0, next_root.runs, ACQUIRED)
     }
  :: d_step { version == logged && logged_listing == ACQUIRED -> build_batch(0, 0, RELEASED) }
  :: d_step { logged_listing == RELEASED && may_drop -> build_batch(0, 0, DROPPED) }
  :: d_step { /* A spill that also replaces the earlier run. It is encoded from memory, with unsaved writes. */
       run_count < RUN_COUNT ->
       run_writes[run_count] = (logged_listing == DROPPED -> 0 : to_range(base_version, version));
       next_root.writes = 0; next_root.runs = 1 << run_count; stored_runs = stored_runs | next_root.runs; run_count++
     }
  :: d_step {
       !put_in_flight && root_sequence < MAX_SEQUENCE && version == logged ->
       put_in_flight = true; copy_root(put_root, next_root); put_garbage = stored_runs & ~next_root.runs
     }
  :: d_step { deletable_runs != 0 -> stored_runs = stored_runs & ~deletable_runs; check_store() }
  :: d_step { confirmed_batch < landed_batch && !sealed -> confirmed_batch++ }
  :: d_step { !taken_over && checkpoint_version > head_version -> head_version = checkpoint_version; check_store() }
  :: d_step { !taken_over && base_version < head_version -> base_version = head_version }
  od
}

active proctype store() {
end:
  do
  :: d_step { !sealed && landed_batch < next_root.last_batch -> landed_batch++; check_store() }
  :: d_step { deleted_batch < root.last_batch -> deleted_batch = root.last_batch }
  :: d_step {
       !sealed && put_in_flight ->
       copy_root(root, put_root); root_sequence++; garbage = put_garbage;
       landed_batch = (root.last_batch > landed_batch -> root.last_batch : landed_batch);
       put_in_flight = false; put_garbage = 0; clear_root(put_root); check_store()
     }
  :: d_step {
       !sealed -> sealed = true; visible_runs = root.runs; append_batches(root);
#ifdef MUTANT_SEAL_OMITS_RUNS_OF_BATCHES
       root.runs = visible_runs;
#endif
       check_store()
     }
  :: d_step { taken_over && !acquire_landed -> acquire_landed = true }
  od
}

/* A root is complete without its slots if it is this many commits after the first root that the reader saw. */
#ifdef MUTANT_READ_TRUSTS_NEXT_ROOT
#define TRUSTED_DISTANCE 1
#else
#define TRUSTED_DISTANCE 2
#endif

/* One attempt of a store read or takeover. It stops where the real one starts over. */
active proctype reader() {
  Root image;
  byte read_floor, read_head_version, first_sequence, sequence;
  bool was_sealed;
  d_step { read_floor = saved_version; read_head_version = head_version };
  d_step { copy_root(image, root); first_sequence = root_sequence; sequence = root_sequence; was_sealed = sealed };
  do
  :: was_sealed || sequence >= first_sequence + TRUSTED_DISTANCE -> break
  :: else ->
     d_step { if :: deleted_batch <= image.last_batch -> append_batches(image) :: else fi };
     if
     :: root_sequence == sequence && !sealed -> break
     :: d_step {
          root_sequence != sequence || sealed -> copy_root(image, root); sequence = root_sequence; was_sealed = sealed
        }
     fi
  od;
end_runs:
  is_subset(image.runs, stored_runs);
end_head:
  d_step {
    head_version == read_head_version ->
    image.writes = image.writes | to_range(0, head_version) | get_run_writes(image.runs);
    assert(is_subset(to_range(0, read_floor), image.writes) && is_subset(image.writes, to_range(0, saved_version)));
#ifdef REACH_READ_WITHOUT_SLOTS
    assert(was_sealed || sequence < first_sequence + TRUSTED_DISTANCE);
#endif
#ifdef REACH_READ_OF_RUN_IN_BATCH
    assert(image.runs == 0 || root_sequence > 0 || sealed);
#endif
  };
end_takeover:
  d_step {
    head_version == read_head_version && (was_sealed || batches[image.last_batch].listing == RELEASED) ->
    assert(image.writes == to_range(0, saved_version)); taken_over = true
  }
}
