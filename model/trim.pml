/*
 * Safety model of the trim of a sealed log (rules 9, 12 and 20). The log has three keys, which other logs acquire in any order.
 * Each trimmer copies the keys that it believes unacquired to one new run, and swaps the root to that run. An erasure of
 * ERASED_KEY deletes unreferenced runs. The retirer swaps the root that it read first.
 * Any process may stop at any step, and each put that has been sent may land at any later time.
 *
 * Properties: the root references stored records of every unacquired key, and no run has the erased key after the erasure.
 * Each MUTANT_* macro removes one rule, and must fail.
 */
#define TRIMMER_COUNT 2
#define RUN_COUNT (TRIMMER_COUNT + 2)

/* Run 0 is the holder's. The index of the root's run is also the root's ETag. */
#define RETIRED (RUN_COUNT - 1)

/* Sets of keys and of runs are bit masks. */
#define ALL_KEYS 7
#define ERASED_KEY 1
#define HAS_RUN(runs, index) (((runs) >> (index)) & 1)

byte root_run, unacquired_keys = ALL_KEYS;
byte listed_runs = 1, content_runs = 1;
byte run_keys[RUN_COUNT], run_generation[RUN_COUNT];
bool erasure_complete;

inline delete_runs(runs) {
  content_runs = content_runs & ~(runs);
  listed_runs = listed_runs & ~(runs)
}

proctype put_content(byte index) {
  atomic { if :: HAS_RUN(listed_runs, index) -> content_runs = content_runs | (1 << index) :: else fi }
}

proctype trimmer(byte index) {
  byte source, kept_keys;
  /* Acknowledgements may be lost, so a trimmer can keep keys that are acquired. */
#ifdef MUTANT_TRIM_DROPS_UNACQUIRED_KEY
  kept_keys = unacquired_keys & ~2;
#else
  kept_keys = unacquired_keys;
#endif
  atomic { source = root_run; kept_keys = kept_keys & run_keys[source] };
  atomic {
    kept_keys != 0 && HAS_RUN(content_runs, source) ->
    run_keys[index] = kept_keys;
    run_generation[index] = run_generation[source] + 1;
    kept_keys = 0
  };
  listed_runs = listed_runs | (1 << index);
  atomic {
#ifndef MUTANT_ROOT_NOT_CONFIRMED
    root_run == source;
#endif
    run put_content(index)
  };
  if
  :: atomic { delete_runs(1 << index) }
  :: HAS_RUN(content_runs, index) ->
    atomic {
#ifndef MUTANT_UNCONDITIONAL_ROOT_PUT
      root_run == source;
#endif
      root_run = index
    };
#ifdef MUTANT_ABANDON_AFTER_ROOT_PUT
    atomic { delete_runs(1 << index) }
#endif
  fi
}

proctype eraser() {
  byte seen_run, garbage_runs, index;
  atomic {
    seen_run = root_run;
#ifndef MUTANT_ERASURE_ACCEPTS_RETIRED_ROOT
    seen_run != RETIRED;
#endif
    (run_keys[seen_run] & ERASED_KEY) == 0
  };
  atomic {
    garbage_runs = listed_runs & ~(1 << seen_run);
#ifndef MUTANT_ERASURE_IGNORES_GENERATION
    for (index : 0 .. TRIMMER_COUNT) {
      if :: run_generation[index] > run_generation[seen_run] -> garbage_runs = garbage_runs & ~(1 << index) :: else fi
    }
#endif
  };
  atomic { delete_runs(garbage_runs); garbage_runs = 0; erasure_complete = true }
}

proctype retirer() {
  byte seen_run, garbage_runs;
  seen_run = root_run;
  atomic { (run_keys[seen_run] & unacquired_keys) == 0 && root_run == seen_run -> root_run = RETIRED; seen_run = 0 };
  garbage_runs = listed_runs;
  atomic { delete_runs(garbage_runs); garbage_runs = 0; erasure_complete = true }
}

proctype monitor() {
  atomic {
    assert(unacquired_keys == 0 || (HAS_RUN(content_runs, root_run) && (unacquired_keys & ~run_keys[root_run]) == 0));
    byte index;
    for (index : 0 .. TRIMMER_COUNT) {
      assert(!(erasure_complete && HAS_RUN(content_runs, index) && (run_keys[index] & ERASED_KEY)))
    };
#ifdef REACH_SECOND_TRIM_AFTER_ERASURE
    assert(!(erasure_complete && run_generation[root_run] == 2))
#endif
  }
}

init {
  byte index;
  atomic {
    run_keys[0] = ALL_KEYS;
    for (index : 1 .. TRIMMER_COUNT) { run trimmer(index) };
    run eraser();
    run retirer();
    run monitor()
  };
  do
  :: unacquired_keys = unacquired_keys & ~1
  :: unacquired_keys = unacquired_keys & ~2
  :: unacquired_keys = unacquired_keys & ~4
  od
}
