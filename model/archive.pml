/*
 * Safety model of one partition of the change history (rules 20, 48, 51 and 52). An interval object has a record of a key that is
 * then erased, and a record of another key. Two maintainers ingest it, merge, and apply the erasure, each update with one new file.
 * A collector deletes the interval object, and the key's holder reports the erasure as complete.
 * Any process may stop at any step, and each put that has been sent may land at any later time.
 *
 * Properties: the other key's record stays readable, and no object has the erased record after the completion.
 * Each MUTANT_* macro removes one rule, and must fail.
 */
#define MAX_SEQUENCE 3
#define MAINTAINER_COUNT 2

/* Maintainer m uploads this file for the manifest with that sequence number. File 0 is the interval object. */
#define FILE_OF(sequence, maintainer) (((sequence) - 1) * MAINTAINER_COUNT + (maintainer) + 1)
#define GENERATION_FILES(sequence) (3 << FILE_OF(sequence, 0))
#define HAS_FILE(files, index) (((files) >> (index)) & 1)

/* Sets of files are bit masks. A listed file without content is a placeholder. */
byte listed_files = 1, content_files = 1, files_with_erased_record = 1;

/* The manifest. Sequence number 1 has ingested the interval object. */
byte sequence, run_file, dropped_files;
bool is_erasure_pending, is_erasure_complete;

inline delete_files(files) {
  content_files = content_files & ~(files);
  listed_files = listed_files & ~(files)
}

/* Deletes what the manifest that was read has dropped, and what its competitors have uploaded. */
inline sweep_garbage() {
  if
  :: seen_sequence > 0 ->
#ifdef MUTANT_SWEEP_IGNORES_GENERATION
    garbage = garbage | (listed_files & ~1 & ~(1 << seen_file));
#else
#ifndef MUTANT_SWEEP_KEEPS_COMPETITORS
    garbage = garbage | (listed_files & GENERATION_FILES(seen_sequence) & ~(1 << seen_file));
#endif
#endif
    atomic { delete_files(garbage); garbage = 0 }
  :: else
  fi
}

proctype put_content(byte index) {
  atomic {
#ifdef MUTANT_UPLOAD_WITHOUT_PLACEHOLDER
    listed_files = listed_files | (1 << index);
#endif
    if :: HAS_FILE(listed_files, index) -> content_files = content_files | (1 << index) :: else fi
  }
}

proctype maintainer(byte id) {
  byte seen_sequence, seen_file, garbage, new_file;
  bool stays_pending;
restart:
  atomic {
    sequence < MAX_SEQUENCE && (new_file == 0 || sequence > seen_sequence) ->
    seen_sequence = sequence; seen_file = run_file; garbage = dropped_files; stays_pending = is_erasure_pending || sequence == 0;
    new_file = FILE_OF(seen_sequence + 1, id)
  };
#ifndef MUTANT_UPDATE_BEFORE_SWEEP
  sweep_garbage();
#endif
  atomic {
    garbage = 0;
    if :: HAS_FILE(content_files, seen_file) :: else -> goto restart fi;
    if
    :: files_with_erased_record = files_with_erased_record | (HAS_FILE(files_with_erased_record, seen_file) << new_file)
    :: seen_sequence > 0 && stays_pending -> stays_pending = false
    fi
  };
  listed_files = listed_files | (1 << new_file);
  atomic {
#ifndef MUTANT_MANIFEST_NOT_CONFIRMED
    if :: sequence == seen_sequence :: else -> goto restart fi;
#endif
    run put_content(new_file)
  };
  HAS_FILE(content_files, new_file);
  atomic {
    if
    ::
#ifndef MUTANT_UNCONDITIONAL_MANIFEST_PUT
      sequence == seen_sequence ->
#endif
      sequence = seen_sequence + 1; run_file = new_file; is_erasure_pending = stays_pending;
      dropped_files = (seen_file == 0 -> 0 : 1 << seen_file)
    :: sequence != seen_sequence
    fi
  };
  goto restart
}

proctype collector() {
#ifndef MUTANT_INTERVAL_DELETED_BEFORE_INGEST
  sequence > 0;
#endif
  atomic { delete_files(1) }
}

proctype holder() {
  byte seen_sequence, seen_file, garbage;
#ifndef MUTANT_ERASURE_IGNORES_INTERVALS
  !HAS_FILE(listed_files, 0);
#endif
  atomic {
    sequence > 0 &&
#ifndef MUTANT_ERASURE_IGNORES_PENDING
    !is_erasure_pending &&
#endif
    true -> seen_sequence = sequence; seen_file = run_file; garbage = dropped_files
  };
#ifndef MUTANT_ERASURE_WITHOUT_SWEEP
  sweep_garbage();
#endif
  is_erasure_complete = true
}

proctype monitor() {
  atomic {
    assert(HAS_FILE(content_files, run_file));
    assert(!(is_erasure_complete && (content_files & files_with_erased_record)));
#ifdef REACH_ERASURE_AFTER_MERGE
    assert(!(is_erasure_complete && sequence == MAX_SEQUENCE))
#endif
  }
}

init {
  atomic { run maintainer(0); run maintainer(1); run collector(); run holder(); run monitor() }
}
