/*
 * Safety model of idle keys (rules 9 and 40 to 42): a key with pending work is always listed by a log, or has an entry in
 * the due index that is not later than that work. Either one gets the key a holder in time.
 *
 * One key, whose state is only the time of its next work. The index is a linearizable set, since it consists of ordinary
 * keys (fencing.pml). Its updates have no request id: each may be delayed, lost or repeated. A sealed replica goes on
 * with its head puts, but commits nothing. Offers are not modeled: any replica may start a takeover.
 *
 * Every MUTANT_* removes a rule and must fail. REACH_* asserts that a state is unreachable and must fail.
 */
#ifndef MAX_ROUND
#define MAX_ROUND 4
#endif
#define LOG_COUNT 2
#define NO_LOG LOG_COUNT
#define EARLY 1
#define LATE 2
#define NEVER 3

/* The store. The round serves as the head's ETag, since the model has no checkpoint. */
byte head_round = 1, head_log = 0, head_due = NEVER;
bool sealed[LOG_COUNT], released[LOG_COUNT];
byte listed_round[LOG_COUNT], listed_due[LOG_COUNT];
/* Bit r: the entry of the released round r. */
byte early_entries, late_entries;

/* The updates of the index that have been sent, in the same form. */
byte early_additions, late_additions, removals;

/* The highest round whose acquire is saved, which acknowledgements report. */
byte acquired_round = 1;

/* Ghost: the due time after the last saved write. */
byte saved_due = NEVER;

#define is_listed (listed_round[0] != 0 || listed_round[1] != 0)
#define is_indexed (early_entries != 0 || (saved_due == LATE && late_entries != 0))
#define has_entry(round, due) (due == NEVER || ((due == EARLY -> early_entries : late_entries) >> round) & 1)
#define has_ended(log, round) (log == NO_LOG || sealed[log] || (listed_round[log] == round && released[log]))

inline select_due(due) { if :: due = EARLY :: due = LATE :: due = NEVER fi }

proctype replica(byte self) {
  byte round, due, entry_due, previous_log;
  if
  :: self == 0 -> atomic { round = 1; due = NEVER }; goto holding
  :: else
  fi;

searching:
  atomic {
    round = 0; due = 0; entry_due = 0; previous_log = 0;
  };
  atomic { /* Reads the head and the records of its round. */
    head_round < MAX_ROUND && has_ended(head_log, head_round) ->
    round = head_round + 1;
    previous_log = head_log;
    due = (head_log != NO_LOG && listed_round[head_log] == head_round -> listed_due[head_log] : head_due)
  };
  atomic {
    if
    :: head_round + 1 == round ->
       assert(due == saved_due);
#ifdef MUTANT_IDLE_HEAD_WRITE_CHANGES_DUE_TIME
       if :: previous_log == NO_LOG -> select_due(due); saved_due = due :: skip fi;
#endif
#ifdef REACH_WAKE_BY_ENTRY
       assert(is_listed || due == NEVER);
#endif
       head_round = round; head_log = self; head_due = due
#ifdef MUTANT_REMOVAL_BEFORE_ACQUIRE
       ; removals = removals | ((1 << round) - 1)
#endif
    :: else -> goto searching
    fi
  };
  atomic { /* The acquire. */
    !sealed[self] -> listed_round[self] = round; listed_due[self] = due; released[self] = false;
    acquired_round = round; previous_log = 0;
    /* A late addition of an earlier round could only add coverage, so omitting it hides no violation. */
    early_additions = 0; late_additions = 0;
    /* The holder, or the index after its acknowledgement, sends the removals. */
#ifdef MUTANT_REMOVAL_AT_SAME_ROUND
    removals = (2 << round) - 1
#else
    removals = (1 << round) - 1
#endif
  };

holding:
  do
  :: atomic { !sealed[self] -> select_due(due); listed_due[self] = due; saved_due = due } /* A write or a firing. */
  :: atomic { !sealed[self] -> released[self] = true }; goto searching /* A handoff. */
  :: atomic {
       round < MAX_ROUND && !sealed[self] -> entry_due = due;
       early_additions = early_additions | ((due == EARLY) << round);
       late_additions = late_additions | ((due == LATE) << round)
     };
     if
#ifdef MUTANT_RELEASE_BEFORE_ENTRY
     :: break
#else
     :: has_entry(round, entry_due) -> break
#endif
     :: entry_due = 0 /* A timeout. */
     fi
  od;

  /* The key serves until its release. */
  if
  :: atomic { !sealed[self] -> select_due(due); listed_due[self] = due; saved_due = due }
  :: skip
  fi;
  atomic { !sealed[self] -> released[self] = true };
#ifndef MUTANT_IDLE_AFTER_LATER_WRITE
  if :: due != entry_due -> goto searching :: else fi;
#endif
  if
  :: atomic { head_round == round -> head_round++; head_log = NO_LOG; head_due = due }
#ifndef MUTANT_DROP_WITHOUT_IDLE_HEAD
  :: skip; goto searching /* The put is rejected, or its answer is lost. */
#else
  :: skip
#endif
  fi;
  atomic { !sealed[self] -> listed_round[self] = 0; listed_due[self] = 0; released[self] = false };
  goto searching
}

proctype environment() {
  byte index;
  do
  :: atomic { select(index : 0 .. LOG_COUNT - 1); sealed[index] = true; index = 0 }
  :: atomic { /* Rule 9. */
       select(index : 0 .. LOG_COUNT - 1);
       if
       :: listed_round[index] < acquired_round -> listed_round[index] = 0; listed_due[index] = 0; released[index] = false
       :: else
       fi;
       index = 0
     }
  :: atomic {
       select(index : 1 .. MAX_ROUND);
       if
       :: early_entries = early_entries | (early_additions & (1 << index))
       :: late_entries = late_entries | (late_additions & (1 << index))
#ifdef MUTANT_REMOVAL_IGNORES_ROUND
       :: (removals >> index) & 1 -> early_entries = 0; late_entries = 0
#endif
       :: early_entries = early_entries & ~(removals & (1 << index))
       :: late_entries = late_entries & ~(removals & (1 << index))
       fi;
       index = 0
     }
  :: assert(saved_due == NEVER || is_listed || is_indexed)
#ifdef REACH_UNLISTED_HOLDER
  :: assert(saved_due == NEVER || is_listed || head_log == NO_LOG || !sealed[head_log])
#endif
  od
}

init {
  atomic { listed_round[0] = 1; listed_due[0] = NEVER; run replica(0); run replica(1); run environment() }
}
