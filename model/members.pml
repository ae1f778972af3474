/*
 * Safety model of the life cycle of a replica's two logs, and of the collection of their member objects (rule 62).
 * The replica stores its member objects, creates its roots, and then stores runs. Sealers close each root at any time,
 * also before it exists. A recoverer retires each sealed log. A peer learns of the logs from listings, roots and
 * gossip, forgets retired ones, and deletes the listed member objects of the logs that its table has as retired.
 * Its table also stands for those of the other peers, from which gossip copies states.
 * Any process may stop at any step.
 *
 * Property: a log that has runs, or a root that is not retired, has a member object. Recoverers and erasures list only those.
 * Each MUTANT_* macro removes one rule, and must fail.
 */
#define LOG_COUNT 2
#define PRIMARY 0
#define SECONDARY 1

/* The states of a root, and of an entry of a member table. */
#define ABSENT 0
#define OPEN 1
#define SEALED 2
#define RETIRED 3

byte roots[LOG_COUNT], table[LOG_COUNT];
bool has_member[LOG_COUNT], has_runs[LOG_COUNT], is_reported[LOG_COUNT];
bool has_started;
byte opened_count;

/* A secondary log gets an entry once its primary log has ended. */
inline advance_state(log, state) {
  if
  :: (log) == PRIMARY && table[PRIMARY] == OPEN && (state) > OPEN && table[SECONDARY] == ABSENT ->
    table[SECONDARY] = OPEN
  :: else
  fi;
  if :: table[log] < (state) -> table[log] = state :: else fi
}

proctype engine(byte log) {
  atomic { roots[log] == ABSENT -> roots[log] = OPEN; opened_count++ };
#ifndef MUTANT_SERVE_BEFORE_ALL_ROOTS
  opened_count == LOG_COUNT;
#endif
  /* Rule 20: a run's content follows a request that shows the log open. */
  atomic { roots[log] == OPEN -> has_runs[log] = true }
}

proctype replica() {
  atomic { has_member[PRIMARY] = true; has_started = true };
#ifndef MUTANT_ROOT_BEFORE_MEMBER_OBJECT
  has_member[SECONDARY] = true;
#endif
  atomic { run engine(PRIMARY); run engine(SECONDARY) };
  has_member[SECONDARY] = true
}

proctype sealer(byte log) {
  has_started;
#ifndef MUTANT_SEAL_WITHOUT_MEMBER_OBJECT
  if :: log == SECONDARY && roots[log] == ABSENT -> has_member[log] = true :: else fi;
#endif
  atomic { roots[log] < SEALED -> roots[log] = SEALED }
}

proctype recoverer(byte log) {
  atomic { roots[log] == SEALED -> roots[log] = RETIRED };
#ifdef MUTANT_REPORT_BEFORE_DELETING_RUNS
  is_reported[log] = true;
#endif
  has_runs[log] = false;
  is_reported[log] = true;
  has_member[log] = false
}

/* A listing's entry for one log. The listing is not atomic, so each log has its own. */
inline list_member(log) {
  is_expected = table[log] == OPEN || table[log] == SEALED;
  if
  :: has_member[log] ->
    if
    :: table[log] == RETIRED -> has_member[log] = false
    :: atomic {
        table[log] != RETIRED ->
        if :: log == PRIMARY || table[PRIMARY] != OPEN -> advance_state(log, OPEN) :: else fi
      }
    fi
  :: else ->
    atomic {
      if
#ifdef MUTANT_UNLISTED_LOG_IS_RETIRED
      :: is_expected -> advance_state(log, RETIRED)
#else
      :: is_expected && roots[log] == RETIRED -> advance_state(log, RETIRED)
#endif
      :: else
      fi
    }
  fi;
  is_expected = false
}

inline read_root(log) {
  if
#ifdef MUTANT_RETIRED_ROOT_ENDS_UNKNOWN_LOG
  :: roots[log] == RETIRED && table[log] == ABSENT -> advance_state(log, RETIRED)
#endif
  :: roots[log] >= SEALED -> advance_state(log, SEALED)
  fi
}

proctype member_table(byte log) {
  bool is_expected;
  do
  :: list_member(log)
  :: atomic { read_root(log) }
  :: atomic { is_reported[log] -> advance_state(log, RETIRED) }
  :: atomic { table[log] == RETIRED -> table[log] = ABSENT }
  od
}

proctype monitor() {
  byte log;
  atomic {
    for (log : PRIMARY .. SECONDARY) {
      assert(has_member[log] || (!has_runs[log] && (roots[log] == ABSENT || roots[log] == RETIRED)))
    };
#ifdef REACH_SECONDARY_LOG_COLLECTED
    assert(!(opened_count == LOG_COUNT && table[SECONDARY] == RETIRED && !has_member[SECONDARY]))
#endif
  }
}

init {
  byte log;
  atomic {
    run replica();
    run monitor();
    for (log : PRIMARY .. SECONDARY) {
      run sealer(log);
      run recoverer(log);
      run member_table(log)
    }
  }
}
