/*
 * Safety model of a standby (rules 53 to 57). A promoted standby has exactly the primary's writes up to its cut, and so no
 * effect without its cause. The cut includes every write that an external receiver has acted on, and after a lossless
 * promotion every write. An erasure that completes in the primary has been applied in the standby.
 *
 * Write t has the causal time t, and belongs to one of two keys, each in a partition of its own. Key 0 may be erased.
 * Replica 0 runs from the
 * start, and replica 1 may join at any time. A step that reads and later writes stands for a process that pauses between.
 * The closed time (closure.pml), delayed puts (upload.pml, archive.pml) and imports (import.pml) are not modeled.
 *
 * Key 0 may be unreadable for a while, so that it is stored as missing. Replica 1 may be sealed at any time. No head
 * saves a write while the history is on; under MUTANT_HEAD_SAVES_WRITES a replica that knows of no standby does, even if sealed.
 *
 * Every MUTANT_* removes a rule and must fail. REACH_* asserts that a state is unreachable and must fail.
 */
#ifndef MAX_TIME
#define MAX_TIME 3
#endif
#define BIT(t) (1 << ((t) - 1))
#define UP_TO(t) ((1 << (t)) - 1)
#ifdef MUTANT_DELIVERY_BEFORE_CUT
#define MAY_DELIVER true
#else
#define MAY_DELIVER (!knows_standby[id] || now <= CUT)
#endif
#ifdef MUTANT_ERASURE_BEFORE_STANDBY
#define MAY_ERASE true
#else
#define MAY_ERASE (!knows_standby[id] || (erasure_time <= applied[0] && !has_missing_erasure))
#endif
#define CUT (shipped[0] < shipped[1] -> shipped[0] : shipped[1])

/* The primary. Sets of writes are bit masks. */
byte now, closed, writes[2], archived, erasure_time;
bool is_registered, has_join_fence, is_member[2], is_open[2], knows_standby[2];

/* The standby. */
byte shipped[2], applied[2], inbox, heads[2];
bool is_following, is_seeded[2], is_missing, has_missing_erasure, is_frozen, is_lossless, is_promoted;

/* Ghosts. */
byte charged;
bool erasure_follows_registration;

inline save_write(key, has_record) {
  now++;
  writes[key] = writes[key] | BIT(now);
  archived = archived | (has_record -> BIT(now) : 0);
  assert(!is_lossless)
}

proctype replica(byte id) {
  if
  :: id == 1 ->
#ifdef MUTANT_JOIN_LISTS_FIRST
     !has_join_fence;
#endif
     knows_standby[id] = is_registered;
     d_step { is_member[id] = true; is_open[id] = true };
#ifndef MUTANT_NO_READ_AFTER_JOIN
     knows_standby[id] = is_registered;
#endif
#if !defined(MUTANT_NO_JOIN_FENCE) && !defined(MUTANT_JOIN_LISTS_FIRST)
     !has_join_fence
#endif
  :: else
  fi;
  do
  :: d_step { is_registered && !knows_standby[id] -> knows_standby[id] = true }
  :: d_step { is_open[id] && now < MAX_TIME -> save_write(0, true) }
  :: d_step { is_open[id] && now < MAX_TIME -> save_write(1, true) }
  :: d_step {
       is_open[id] && now < MAX_TIME && erasure_time == 0 ->
       save_write(0, true); erasure_time = now; erasure_follows_registration = is_following
     }
  :: d_step { id == 1 && is_open[id] -> is_open[id] = false }
#ifdef MUTANT_HEAD_SAVES_WRITES
  :: d_step { !knows_standby[id] && !is_open[id] && now < MAX_TIME -> save_write(1, false) }
#endif
  :: d_step { /* The first attempt of an outbox entry that the latest write has enqueued. */
       is_open[id] && now > 0 && MAY_DELIVER ->
       charged = charged | BIT(now)
     }
  :: d_step { /* The archive drops the records before the erasure, which then completes. */
       is_open[id] && erasure_time > 0 && erasure_time <= closed && MAY_ERASE ->
       archived = archived & ~(writes[0] & UP_TO(erasure_time - 1));
       assert(!erasure_follows_registration || (heads[0] & BIT(erasure_time)))
     }
  od
}

proctype shipper(byte key) {
  byte time;
  do
  :: d_step { closed = now; time = closed; inbox = inbox | (archived & writes[key]) };
     d_step {
       if
#ifdef MUTANT_CUT_MOVES_AFTER_FREEZE
       :: true -> shipped[key] = time
#else
       :: !is_frozen -> shipped[key] = time
       :: else
#endif
       fi;
       time = 0
     }
  od
}

proctype applier(byte key) {
  byte copy, time;
  is_following;
  d_step { copy = writes[key]; do :: (copy >> time) != 0 -> time++ :: else -> break od; skip };
#ifndef MUTANT_COPY_AHEAD_OF_CUT
  time <= CUT || is_lossless;
#endif
  d_step { heads[key] = copy; is_seeded[key] = true; copy = 0; time = 0 };
  do
  :: d_step {
#ifdef MUTANT_APPLY_BEYOND_CUT
       applied[key] = shipped[key];
#else
       applied[key] = CUT;
#endif
       heads[key] = heads[key] | (inbox & writes[key] & UP_TO(applied[key]));
       is_missing = is_missing && key != 0;
       has_missing_erasure = has_missing_erasure && key != 0
     }
  :: d_step { /* The partition advances without the key, which the step above completes later. */
       key == 0 && applied[0] < CUT ->
       applied[0] = CUT;
       is_missing = true;
#ifndef MUTANT_MISSING_KEY_ACKNOWLEDGES_ERASURE
       has_missing_erasure = erasure_time > 0 && erasure_time <= applied[0] && !(heads[0] & BIT(erasure_time))
#endif
     }
  od
}

proctype registrar() {
  is_registered = true;
#ifndef MUTANT_COPY_BEFORE_ACKNOWLEDGEMENT
  knows_standby[0] || !is_open[0];
  knows_standby[1] || !is_open[1];
#endif
  is_following = true
}

proctype promotion() {
  bool lists_joiner;
  is_seeded[0] && is_seeded[1];
  if
  :: has_join_fence = true;
     lists_joiner = is_member[1];
     is_open[0] = false;
     if :: lists_joiner -> is_open[1] = false :: else fi;
#ifndef MUTANT_FREEZE_BEFORE_LAST_RECORDS
     CUT == now;
#endif
     d_step { is_frozen = true; is_lossless = true }
  :: is_frozen = true
  fi;
  applied[0] >= CUT && applied[1] >= CUT && !is_missing;
  is_promoted = true;
  do
  :: d_step {
       assert((heads[0] | heads[1]) == UP_TO((is_lossless -> now : CUT)));
       assert((charged & ~(heads[0] | heads[1])) == 0);
#ifdef REACH_LOST_WRITE
       assert(CUT == now);
#endif
#ifdef REACH_LOSSLESS_WITH_CHARGE_AND_ERASURE
       assert(!(is_lossless && charged == BIT(MAX_TIME) && erasure_follows_registration && archived != UP_TO(now)));
#endif
     }
  od
}

init {
  atomic {
    is_member[0] = true;
    is_open[0] = true;
    run replica(0); run replica(1); run shipper(0); run shipper(1); run applier(0); run applier(1);
    run registrar(); run promotion()
  }
}
