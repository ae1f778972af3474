/*
 * Safety model of the closed time of the change history (rules 45 to 50). One key has two writes. Log 0 saves the first in
 * a commit, in a run, or in a takeover's head. Log 1 joins at any time, takes the key over, and makes the next write.
 * Clocks are arbitrary. A reader lists interval objects, members and interval objects again, one log at a time, and closes a time.
 * Any process may stop at any step, and a sealed holder's put may land at any later time.
 *
 * Properties: the reader has every write up to its closed time, no write is saved at or below that time afterwards, no
 * version is archived unsaved or with two times, and times grow with versions. Each MUTANT_* macro removes one rule, and must fail.
 */
#define MAX_TIME 3
/* A carried record takes one time of log 1, which then needs a further interval to archive it. */
#define TIME_LIMIT (MAX_TIME + (log == 1 && is_carried))
#define NEVER 9
#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define MAX(left, right) ((left) > (right) -> (left) : (right))

mtype = { ABSENT, OPEN, SEALED, RETIRED };
mtype log_state[2];
byte clock[2];

/* Log i makes write i. Its time is 0 before that. */
byte write_time[2];
bool is_saved[2], is_in_root[2];
bool is_in_head, is_head_pending, is_listed;

/* The head put has taken so long that log 0 may close the time of its record. */
bool is_head_expired;

/* Interval objects: the closed time of each log, its end marker, and which writes the objects of log i have, with their times. */
byte closed_time[2];
bool has_end_marker[2];
byte archived_time[2];
byte archiving_log[2];

/* Log 1 has the record of write 0, which it has carried on from a head. */
bool is_carried;
byte reader_time;

inline take_time(owner, cause_time, result) {
  result = MAX(clock[owner], cause_time) + 1;
  if :: skip :: result++ fi;
  clock[owner] = result
}

inline archive_write(write_index, writer) {
  assert(is_saved[write_index]);
  assert(archived_time[write_index] == 0 || archived_time[write_index] == write_time[write_index]);
  assert(archived_time[write_index] != 0 || write_time[write_index] > reader_time);
  archived_time[write_index] = write_time[write_index];
  archiving_log[write_index] = writer
}

proctype first_holder() {
  atomic { log_state[0] == OPEN -> take_time(0, 0, write_time[0]) };
  if
  :: atomic { log_state[0] == OPEN -> is_in_root[0] = true; is_saved[0] = true; is_listed = true }
  :: /* The commit has the record of a large write, which only a later run saves. */
    atomic { log_state[0] == OPEN -> is_in_root[0] = true; is_listed = true };
    atomic { log_state[0] == OPEN -> is_saved[0] = true }
  :: /* A head saves the write, and the acquire logs its record. */
    is_head_pending = true;
    if :: is_head_expired = true :: skip fi;
    atomic { write_time[1] == 0 && !is_carried -> is_in_head = true; is_saved[0] = true };
    if
#ifndef MUTANT_ACQUIRES_EXPIRED_HEAD
    :: is_head_expired ->
      atomic { write_time[1] == 0 && !is_carried -> take_time(0, write_time[0], write_time[0]); is_head_expired = false }
    :: else
#else
    :: skip
#endif
    fi;
    if
    :: atomic { log_state[0] == OPEN -> is_in_root[0] = true; is_listed = true; is_head_pending = false }
#ifdef MUTANT_CHECKPOINT_BEFORE_ACQUIRE
    :: atomic { write_time[1] == 0 && !is_carried -> is_in_head = false }
#endif
    fi
  fi
}

proctype second_holder() {
  byte key_time;
  log_state[1] = OPEN;
#ifndef MUTANT_NEW_LOG_IGNORES_CLOSED_TIME
  clock[1] = MAX(clock[1], closed_time[0]);
#endif
  run interval_writer(1);
  atomic {
    log_state[0] != OPEN ->
    key_time = (is_saved[0] -> write_time[0] : 0);
#ifdef MUTANT_LISTED_HEAD_IS_CARRIED
    is_listed = false;
#endif
    if
    :: is_in_head && !is_listed ->
#ifndef MUTANT_CARRIED_RECORD_KEEPS_TIME
      take_time(1, key_time, write_time[0]);
#endif
      key_time = write_time[0];
      is_carried = true
    :: else
    fi;
#ifdef MUTANT_TAKEOVER_LOSES_TIME
    key_time = 0;
#endif
    take_time(1, key_time, write_time[1]);
    assert(!is_saved[0] || write_time[0] < write_time[1]);
    assert(!is_saved[0] || is_carried || is_in_root[0] || archived_time[0] != 0)
  };
  atomic { is_in_root[1] = true; is_saved[1] = true }
}

proctype interval_writer(byte log) {
  byte time;
  bool has_write;
  do
  :: atomic {
      log_state[log] == OPEN && clock[log] < TIME_LIMIT ->
      take_time(log, 0, time);
      has_write = is_in_root[log];
#ifndef MUTANT_ARCHIVES_UNSAVED_WRITE
      has_write = has_write && is_saved[log];
#endif
      if
      :: write_time[log] != 0 && !has_write && archived_time[log] == 0 && !(log == 0 && is_head_expired) &&
#ifdef MUTANT_CLOSES_PENDING_HEAD
        !(log == 0 && is_head_pending) &&
#endif
#ifdef MUTANT_CLOSES_UNSAVED_WRITE
        !is_in_root[log] &&
#endif
        true -> time = MIN(time, (log == 1 && is_carried -> write_time[0] : write_time[log]) - 1)
      :: else
      fi
    };
#ifdef MUTANT_ROOT_DROPS_BEFORE_PUT
    if :: has_write -> is_in_root[log] = false :: else fi;
#endif
    atomic {
      if
      :: has_write -> archive_write(log, log); if :: log == 1 && is_carried -> archive_write(0, 1) :: else fi
      :: else
      fi;
      closed_time[log] = MAX(closed_time[log], time);
      time = 0
    };
    atomic { if :: has_write && log_state[log] == OPEN -> is_in_root[log] = false :: else fi; has_write = false }
  od
}

proctype recoverer() {
  log_state[0] = SEALED;
#ifdef MUTANT_END_MARKER_BEFORE_RECORDS
  has_end_marker[0] = true;
#endif
  atomic {
    if
    :: is_in_root[0] &&
#ifndef MUTANT_RECOVERER_KEEPS_UNSAVED_WRITE
      is_saved[0] &&
#endif
      true -> archive_write(0, 0)
    :: else
    fi
  };
  has_end_marker[0] = true;
  log_state[0] = RETIRED
}

proctype reader() {
  byte max_time, time, log, seen_writes;
  bool is_member[2];
  max_time = closed_time[0];
  max_time = MAX(max_time, closed_time[1]);
#ifdef MUTANT_MEMBERS_AFTER_OBJECTS
  atomic { time = (has_end_marker[0] -> NEVER : closed_time[0]); seen_writes = archived_time[0] != 0 };
  atomic { time = (log_state[0] == RETIRED -> NEVER : time); log = 1 };
#else
  atomic { time = NEVER; is_member[0] = log_state[0] != RETIRED };
#endif
  is_member[1] = log_state[1] == OPEN;
  do
  :: atomic {
      log < 2 ->
      if :: is_member[log] && !has_end_marker[log] -> time = MIN(time, closed_time[log]) :: else fi;
      if :: archived_time[0] != 0 && archiving_log[0] == log -> seen_writes = seen_writes | 1 :: else fi;
      if :: archived_time[1] != 0 && archiving_log[1] == log -> seen_writes = seen_writes | 2 :: else fi;
      log++
    }
  :: log == 2 -> break
  od;
  atomic {
#ifdef MUTANT_BOUND_FROM_LAST_LISTING
    max_time = MAX(closed_time[0], closed_time[1]);
#endif
    reader_time = MIN(time, max_time);
    assert(archived_time[0] == 0 || archived_time[0] > reader_time || (seen_writes & 1));
    assert(archived_time[1] == 0 || archived_time[1] > reader_time || (seen_writes & 2));
#ifdef REACH_CARRIED_RECORD_CLOSED
    assert(!(is_carried && seen_writes == 3 && reader_time >= write_time[1]))
#endif
  }
}

init {
  atomic {
    log_state[0] = OPEN;
    log_state[1] = ABSENT;
    run first_holder();
    run interval_writer(0);
    run second_holder();
    run recoverer();
    run reader()
  }
}
