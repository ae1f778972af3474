/*
 * Safety model of reserved rounds (rules 33 to 37) and early ends (rule 65), together with writes in a takeover's head
 * (rule 22), idle heads (rules 40 to 42) and the change records of heads (rule 49).
 *
 * One key. Any replica may take it over, reserve, release or be sealed at any time. A head put lands at any later time,
 * also after its sender is sealed or has abandoned it. An offer arrives any number of times. A commit and a seal are one
 * step each (seal.pml, quorum.pml). Not modeled: pages, request ids, due times (idle.pml) and causal times (closure.pml).
 *
 * MUTANT_* removes a rule and must fail. VARIANT_* replaces a rule and must pass. REACH_* asserts that a state is
 * unreachable and must fail.
 */
#ifndef REPLICA_COUNT
#define REPLICA_COUNT 2
#endif
#ifndef MAX_ROUND
#define MAX_ROUND 4
#endif
#ifndef MAX_VERSION
#define MAX_VERSION 1
#endif
#define NO_LOG 3
#define READER 3

/* Each variant is safe by itself. */
#ifdef MUTANT_SEAL_ACTIVATES_RESERVATION
#define VARIANT_SEAL_STARTS_ROUND
#define VARIANT_CHECKPOINT_CANCELS
#endif
#ifdef MUTANT_OFFER_AFTER_LATER_HEAD_PUT
#define VARIANT_CHECKPOINT_CANCELS
#endif

/* change_count is the number of change records in the head. write_count is that of the writes that its put saves. */
typedef Head { byte round; byte log_id; byte predecessor; byte base; byte change_count; byte write_count }

/* The log lists `round`, or nothing if that is 0, with the versions in (first, last]. */
typedef Log { bool sealed; bool released; byte round; byte first; byte last }
typedef Offer { byte round; byte base; byte last }

Head head;
Log logs[REPLICA_COUNT];

/* The puts in flight whose If-Match is the current ETag; round 0 for none. */
Head puts[REPLICA_COUNT];

/* Bit i: process i has the current ETag; process i waits for the response to its put. */
byte etag_owners, waiters;

/* By successor. A token is the round that it was issued for, and 0 once it is used or destroyed. */
Offer offers[REPLICA_COUNT];
byte tokens[REPLICA_COUNT];

/* By log: the round that its holder has ended early and offered to anyone, with its last version; round 0 for none. */
Offer early_offers[REPLICA_COUNT];

/* Ghosts. is_indexed: the due index has the key. */
byte saved_version, logged_change_count, landed_round, landed_log, acquired_round;
bool is_indexed;

byte index; /* 0 between steps. */

#define has_bit(mask, id) (((mask) >> (id)) & 1)
#define set_bit(mask, id) mask = mask | (1 << (id))
#define clear_bit(mask, id) mask = mask & ~(1 << (id))
#define lists_round(id, r) (logs[id].round == (r))
#define has_ended(id, r) (logs[id].sealed || (lists_round(id, r) && logs[id].released))
#define get_last_version(id, r) (lists_round(id, r) && logs[id].first <= base && logs[id].last > base -> logs[id].last : base)
#define is_listed (logs[0].round != 0 || logs[1].round != 0 || logs[REPLICA_COUNT - 1].round != 0)
#define is_waiting has_bit(waiters, self)
#define has_put_landed (is_waiting && has_bit(etag_owners, self) && puts[self].round == 0)

inline set_head(target, new_round, new_log, new_predecessor, new_base, new_change_count, new_write_count) {
  target.round = new_round; target.log_id = new_log; target.predecessor = new_predecessor; target.base = new_base;
  target.change_count = new_change_count; target.write_count = new_write_count
}

/* Promises 2 and 3: rounds never decrease, each has one log, and every record continues the one history. */
inline land_records(id, record_round, after_version, count) {
  assert(record_round > landed_round || (record_round == landed_round && id == landed_log));
  assert(after_version == saved_version);
  landed_round = record_round; landed_log = id; saved_version = saved_version + count
}

inline send_put(new_round, new_log, new_predecessor, new_base, new_change_count, new_write_count) {
  if
  :: has_bit(etag_owners, self) ->
     set_head(puts[self], new_round, new_log, new_predecessor, new_base, new_change_count, new_write_count)
  :: else
  fi;
  set_bit(waiters, self)
}

inline land_put(id) {
  if
  :: puts[id].round > head.round && puts[id].predecessor == NO_LOG ->
     land_records(puts[id].log_id, puts[id].round, puts[id].base - puts[id].write_count, puts[id].write_count)
  :: else
  fi;
  set_head(head, puts[id].round, puts[id].log_id, puts[id].predecessor, puts[id].base, puts[id].change_count, 0);
  is_indexed = is_indexed || head.log_id == NO_LOG;
  for (index : 0 .. REPLICA_COUNT - 1) { set_head(puts[index], 0, 0, 0, 0, 0, 0) };
  index = 0; etag_owners = etag_owners & waiters & (1 << id)
}

/* The acquire logs the head's change records. Copied writes have theirs in the predecessor's log. */
inline commit_acquire() {
  land_records(self, round, version, 0);
  logs[self].round = round; logs[self].released = false; logs[self].last = version;
#ifdef MUTANT_ACQUIRE_OMITS_COPIES
  logs[self].first = version;
#else
  logs[self].first = base;
#endif
  logged_change_count = logged_change_count + change_count; change_count = 0; acquired_round = round; is_indexed = false
}

inline commit_write() {
  land_records(self, round, version, 1); version++; logs[self].last = version; logged_change_count++
}

inline send_offer() { offers[successor].round = round + 1; offers[successor].base = base; offers[successor].last = version }

inline end_round_early() {
  early_offers[self].round = round; early_offers[self].last = version;
  if
  :: successor != NO_LOG -> send_offer()
  :: else
  fi
}

inline send_reservation() {
  if
  :: successor = (self + 1) % REPLICA_COUNT
  :: REPLICA_COUNT > 2 -> successor = (self + 2) % REPLICA_COUNT
  fi;
  tokens[successor] = round + 1; base = version; send_put(round + 1, successor, self, version, 0, 0)
}

inline reset_replica() {
  round = 0; base = 0; version = 0; change_count = 0; log_id = 0; predecessor = 0; successor = NO_LOG; has_custodian = false;
  clear_bit(etag_owners, self); clear_bit(waiters, self)
}

inline read_ended_round(id, r) {
  version = get_last_version(id, r); has_custodian = lists_round(id, r); change_count = (has_custodian -> 0 : change_count)
}

inline read_early_offer(id) { version = early_offers[id].last; has_custodian = true; change_count = 0 }

proctype replica(byte self) {
  byte round, base, version, change_count, log_id, predecessor, successor = NO_LOG;
  bool has_custodian;
  if
  :: self == 0 -> atomic { round = 1; goto holding }
  :: else
  fi;

searching:
  if
  :: atomic { /* Rule 35. */
       offers[self].round != 0 && offers[self].round == tokens[self] ->
#ifndef MUTANT_TOKEN_USED_TWICE
       tokens[self] = 0;
#endif
       round = offers[self].round; base = offers[self].base; version = offers[self].last;
       etag_owners = etag_owners | ((head.round == round && head.predecessor != NO_LOG) << self);
       goto acquiring
     }
#ifdef VARIANT_SEAL_STARTS_ROUND
  :: atomic {
       head.predecessor != NO_LOG && head.log_id == self && head.round == tokens[self] && logs[head.predecessor].sealed ->
       tokens[self] = 0; round = head.round; base = head.base; version = get_last_version(head.predecessor, round - 1);
       set_bit(etag_owners, self); goto acquiring
     }
#endif
  :: atomic {
       head.round < MAX_ROUND && !logs[self].sealed ->
       round = head.round; log_id = head.log_id; predecessor = head.predecessor; base = head.base; version = base;
       change_count = head.change_count; set_bit(etag_owners, self)
     }
  fi;

  if /* Rules 3 and 36. */
  :: atomic { log_id == NO_LOG -> has_custodian = true }
  :: atomic { /* Rule 65: no log is read. */
       log_id != NO_LOG && early_offers[log_id].round == round ->
#ifdef REACH_TAKEOVER_BEFORE_RELEASE
       assert(has_ended(log_id, round) || !has_bit(etag_owners, self));
#endif
       read_early_offer(log_id)
     }
  :: atomic {
#ifdef MUTANT_TAKEOVER_SKIPS_PREDECESSOR
       log_id != NO_LOG && has_ended(log_id, round) ->
#else
       log_id != NO_LOG && has_ended(log_id, round) && (predecessor == NO_LOG || lists_round(log_id, round)) ->
#endif
       read_ended_round(log_id, round)
     }
#ifdef MUTANT_TAKEOVER_IGNORES_OPEN_RESERVATION
  :: predecessor != NO_LOG && !lists_round(log_id, round);
#else
  :: predecessor != NO_LOG && !lists_round(log_id, round) && (logs[log_id].sealed || log_id == self);
#endif
     if
     :: atomic { has_ended(predecessor, round - 1) -> read_ended_round(predecessor, round - 1) }
     :: atomic { early_offers[predecessor].round == round - 1 -> read_early_offer(predecessor) }
     :: atomic { reset_replica(); goto searching }
     fi
  :: atomic { /* Rule 4. */
       log_id == self && predecessor == NO_LOG && has_bit(etag_owners, self) && !lists_round(self, round) && !logs[self].sealed ->
       commit_acquire(); logs[self].released = true; reset_replica(); goto searching
     }
  :: atomic { reset_replica(); goto searching }
  fi;

  atomic {
#ifndef MUTANT_TAKEOVER_KEEPS_TOKEN
    tokens[self] = 0;
#endif
#ifdef REACH_WRITE_IN_HEAD_AFTER_SKIPPED_ROUND
    assert(predecessor == NO_LOG || lists_round(log_id, round) || !has_custodian || !has_bit(etag_owners, self));
#endif
    round++;
    if
    :: has_custodian && version < MAX_VERSION -> /* Rule 22. */
       version++; change_count++; send_put(round, self, NO_LOG, version, change_count, 1)
    :: send_put(round, self, NO_LOG, version, change_count, 0)
    fi;
    base = version; has_custodian = false; log_id = 0; predecessor = 0
  };
  if
  :: atomic { has_put_landed -> clear_bit(waiters, self) }
  :: atomic { reset_replica(); goto searching }
  fi;

acquiring:
#ifdef MUTANT_RESERVATION_BEFORE_ACQUIRE
  if
  :: atomic { round < MAX_ROUND -> send_reservation() }
  :: skip
  fi;
#endif
#ifdef MUTANT_EARLY_END_BEFORE_ACQUIRE
  if
  :: atomic { end_round_early(); reset_replica(); goto searching }
  :: skip
  fi;
#endif
  atomic { !logs[self].sealed -> commit_acquire() };

holding:
  do
  :: atomic {
       !logs[self].sealed && version < MAX_VERSION ->
#ifdef REACH_WRITE_AT_SECOND_RESERVED_ROUND
       assert(head.round != 3 || round != 3 || head.predecessor == NO_LOG || offers[head.predecessor].round != 2);
#endif
       commit_write()
     }
  :: atomic { !logs[self].sealed && version != saved_version -> assert(false) } /* An owner read would be stale. */
  :: atomic { /* A checkpoint. The holder may not know that it is sealed. */
       !is_waiting && successor == NO_LOG && version > base -> base = version; send_put(round, self, NO_LOG, version, 0, 0)
     }
#ifdef VARIANT_CHECKPOINT_CANCELS
  :: atomic {
       !is_waiting && successor != NO_LOG -> base = version; send_put(round, self, NO_LOG, version, 0, 0);
#ifndef MUTANT_OFFER_AFTER_LATER_HEAD_PUT
       successor = NO_LOG
#endif
     }
#endif
  :: atomic { !is_waiting && successor == NO_LOG && round < MAX_ROUND -> send_reservation() } /* Rule 33. */
  :: atomic { /* Rule 65. The holder may not know that it is sealed. Its release is a later step of its log. */
       !is_waiting -> end_round_early();
#ifndef MUTANT_WRITE_AFTER_EARLY_END
       reset_replica(); goto searching
#endif
     }
#ifdef MUTANT_EARLY_END_WITH_UNSAVED_WRITE
  :: atomic { !is_waiting && version < MAX_VERSION -> version++; end_round_early(); reset_replica(); goto searching }
#endif
  :: atomic { has_put_landed -> clear_bit(waiters, self) }
  :: atomic { /* Rule 6. */
       !is_waiting && successor == NO_LOG && !logs[self].sealed && logs[self].first < base -> logs[self].first = base
     }
  :: atomic { /* Rule 34. */
#ifdef MUTANT_OFFER_BEFORE_RESERVATION_SAVED
       successor != NO_LOG && !logs[self].sealed ->
#else
       !is_waiting && successor != NO_LOG && !logs[self].sealed ->
#endif
       logs[self].released = true; send_offer(); reset_replica(); goto searching
     }
#ifdef MUTANT_OFFER_WITH_UNSAVED_WRITE
  :: atomic { !is_waiting && successor != NO_LOG && version < MAX_VERSION -> version++; send_offer(); version-- };
     atomic { !logs[self].sealed -> commit_write(); logs[self].released = true; reset_replica(); goto searching }
#endif
  :: atomic { /* A release without a reservation, which an idle head may follow (rule 40). */
       !is_waiting && successor == NO_LOG && !logs[self].sealed -> logs[self].released = true;
       if
       :: round < MAX_ROUND -> send_put(round + 1, NO_LOG, NO_LOG, version, 0, 0)
       :: skip
       fi;
       reset_replica(); goto searching
     }
  od
}

/* Rule 9. A sealed log drops a key by its trim or its retirement. */
#ifdef MUTANT_RESERVED_HEAD_ENDS_CUSTODY
#define may_drop(id) (logs[id].round < head.round && has_ended(id, logs[id].round))
#else
#define may_drop(id) (logs[id].round < acquired_round || (logs[id].round < head.round && head.log_id == NO_LOG))
#endif

#define run_log_steps(id) \
     d_step { puts[id].round != 0 -> land_put(id) } \
  :: d_step { !logs[id].sealed -> logs[id].sealed = true } \
  :: d_step { !logs[id].sealed && logs[id].round != 0 && lists_round(id, early_offers[id].round) -> logs[id].released = true } \
  :: d_step { logs[id].round != 0 && may_drop(id) -> \
       logs[id].round = 0; logs[id].released = false; logs[id].first = 0; logs[id].last = 0 }

proctype environment() {
  do
  :: run_log_steps(0)
  :: run_log_steps(1)
#if REPLICA_COUNT > 2
  :: run_log_steps(2)
#endif
  :: !is_listed && !is_indexed -> assert(false) /* Nothing would get the key a holder. */
  :: logged_change_count + head.change_count < saved_version -> assert(false) /* A change record is lost. */
  :: logged_change_count > saved_version -> assert(false)
#ifdef REACH_IDLE_HEAD_AFTER_RESERVED_ROUND
  :: head.log_id == NO_LOG && head.round == 3 && offers[1].round == 2 && acquired_round == 2 -> assert(false)
#endif
  od
}

#define read_log(id, r) is_found = lists_round(id, r); version = get_last_version(id, r)

/* Rules 8 and 37. */
proctype store_reader() {
  byte min_version, round, log_id, predecessor, base, version;
  bool is_found;
  atomic {
    head.log_id != NO_LOG -> min_version = saved_version; set_bit(etag_owners, READER);
    round = head.round; log_id = head.log_id; predecessor = head.predecessor; base = head.base
  };
  atomic { read_log(log_id, round) };
  if
  :: atomic { predecessor != NO_LOG && !is_found -> read_log(predecessor, round - 1) };
#ifdef MUTANT_READ_TRUSTS_PREDECESSOR
     is_found = true
#else
     if
     :: atomic { !is_found -> read_log(log_id, round) }
     :: else
     fi
#endif
  :: else
  fi;
  atomic {
    assert(!has_bit(etag_owners, READER) ||
           (min_version <= version && version <= saved_version && (is_found || predecessor == NO_LOG)));
    min_version = 0; round = 0; log_id = 0; predecessor = 0; base = 0; version = 0; is_found = false;
    clear_bit(etag_owners, READER)
  }
}

init {
  atomic {
    set_head(head, 1, 0, NO_LOG, 0, 0, 0); logs[0].round = 1; landed_round = 1; acquired_round = 1; set_bit(etag_owners, 0);
    run replica(0); run replica(1);
#if REPLICA_COUNT > 2
    run replica(2);
#endif
#ifdef WITH_READER
    run store_reader();
#endif
    run environment()
  }
}
