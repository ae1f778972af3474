/*
 * Safety model of the request ids that restores undo, on one key. Callers send each id with one of two contents,
 * any number of times. Two operators plan restores to any earlier version, also to an undone one, and apply them later.
 * The records of undone ids stay stored. fencing.pml shows that the writes of a key have one order, and that
 * a confirmed response has the current version (rule 7).
 *
 * Properties: the state counts an id at most once; a response is "duplicate" exactly if the state counts the id with that
 * content, and "conflict" exactly if it counts the id with the other one. A delayed copy of a submission that has a record
 * is never applied.
 * Each MUTANT_* macro removes one rule, and must fail.
 */
#define MAX_VERSION 6
#define ID_COUNT 2
#define OPERATOR_COUNT 2

/* Sets of versions and of events are bit masks. An event is an id with a content. */
#define BIT(index) (1 << (index))
#define EVENT(id, content) BIT(2 * (id) + (content))
#define EVENTS_OF(id) (EVENT(id, 0) | EVENT(id, 1))
#define VERSIONS_UP_TO(last) (BIT((last) + 1) - 1)

byte version;

/* By version: the event of the id record, if any; the counted events; the undone versions. */
byte saved_event[MAX_VERSION + 1], counted_events[MAX_VERSION + 1], undone_versions[MAX_VERSION + 1];

#ifdef MUTANT_OWN_RECORD_SKIPPED
#define IS_OWN(index) false
#else
#define IS_OWN(index) ((index) == own)
#endif

#ifdef MUTANT_LOOKUP_IGNORES_RESTORES
#define IS_UNDONE(index) false
#else
#define IS_UNDONE(index) ((undone_versions[held] & BIT(index)) != 0 && !IS_OWN(index))
#endif

#ifdef MUTANT_FILTER_AFTER_LOOKUP
#define IS_SKIPPED(index) false
#else
#define IS_SKIPPED(index) IS_UNDONE(index)
#endif

#ifdef MUTANT_STALE_PLAN_APPLIED
#define IS_CURRENT(base) true
#else
#define IS_CURRENT(base) (version == (base))
#endif

/*
 * Finds the latest record with the same content, or else the latest with the same id, in the state of version "held".
 * "own" is the version of the submission's record, or 0.
 */
inline find_record(id, event) {
  for (index : 1 .. held) {
    if
    :: (saved_event[index] & EVENTS_OF(id)) != 0 && (saved_event[index] == event || saved_event[match] != event) &&
      !IS_SKIPPED(index) -> match = index
    :: else
    fi
  };
  if :: IS_UNDONE(match) -> match = 0 :: else fi
}

proctype caller(byte id; byte event) {
  byte index, match, held, own;
  do
  :: atomic {
      /* The delayed copy of a saved submission. */
      version > 0 ->
      select (own : 1 .. version);
      held = version;
      find_record(id, event);
      assert(saved_event[own] != event || match != 0);
      index = 0;
      match = 0;
      held = 0;
      own = 0
    }
  :: d_step {
      held = version;
#ifdef MUTANT_UNCONFIRMED_DUPLICATE
      /* A fenced holder that lacks the latest write answers from its memory. */
      held = (version > 0 -> version - 1 : 0);
      find_record(id, event);
      if :: match == 0 || saved_event[match] != event -> held = version :: else fi;
      match = 0;
#endif
      find_record(id, event);
      assert((counted_events[version] & EVENTS_OF(id)) == saved_event[match]);
#ifdef REACH_ID_USED_AGAIN_AFTER_SECOND_RESTORE
      assert(!(match != 0 && version > 0 && (undone_versions[version - 1] & BIT(match)) != 0));
#endif
      if
      :: match == 0 && version < MAX_VERSION ->
        version++;
        saved_event[version] = event;
        counted_events[version] = counted_events[version - 1] | event;
        undone_versions[version] = undone_versions[version - 1]
      :: else
      fi;
      index = 0;
      match = 0;
      held = 0
    }
  od
}

proctype operator() {
  byte target, base, planned_events, planned_versions;
  do
  :: atomic {
      version > 0 && version < MAX_VERSION ->
      base = version;
      select (target : 0 .. base - 1);
      /* A plan has only the entries that differ. */
      planned_events = counted_events[target] ^ counted_events[base];
#ifdef MUTANT_RANGE_ADDED_TO_CURRENT_ONES
      planned_versions = undone_versions[base];
#else
      planned_versions = undone_versions[target];
#endif
#ifdef MUTANT_PAST_RANGES_DROPPED
      planned_versions = 0;
#endif
      planned_versions = planned_versions | (VERSIONS_UP_TO(base) & ~VERSIONS_UP_TO(target))
    };
    d_step {
      if
      :: version < MAX_VERSION && IS_CURRENT(base) ->
        version++;
        counted_events[version] = (counted_events[version - 1] & ~planned_events) | (counted_events[target] & planned_events);
        undone_versions[version] = planned_versions
      :: else
      fi;
      target = 0;
      base = 0;
      planned_events = 0;
      planned_versions = 0
    }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. ID_COUNT - 1) { run caller(index, EVENT(index, 0)); run caller(index, EVENT(index, 1)) };
    for (index : 1 .. OPERATOR_COUNT) { run operator() }
  }
}
