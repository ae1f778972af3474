/*
 * Safety model of rules 20 and 21: once a collector has finished, no put stores content. One writer uploads one run or page,
 * or fills one slot. The collector seals its log, lists the objects, and removes them; the writer may also remove what it has
 * stored. Each put that has been sent may land at any later time, and the writer may miss any response.
 * A page of request ids without results is not content, since an erasure keeps it. It is put without a placeholder.
 * An import has no log: for it, `sealed` stands for the head put that starts the round of its pages, which precedes an erasure.
 *
 * Each MUTANT_* macro removes one rule, and must fail.
 */
#define ATTEMPT_COUNT 3

/* The ETags. Those of placeholders are 1 to ATTEMPT_COUNT. */
#define ABSENT 0
#define IDS_WITHOUT_RESULTS 253
#define CONTENT 254
#define TOMBSTONE 255

byte object, slot;
bool reservation, sealed, object_removed, slot_removed;
byte pending_segment_count;

proctype put_object(byte expected_etag; byte etag) {
  atomic { if :: object == expected_etag -> object = etag :: else fi }
}

proctype put_segment() {
  atomic { if :: slot == ABSENT -> slot = CONTENT :: else fi; pending_segment_count-- }
}

inline confirm_log_open() {
#ifdef MUTANT_LOG_NOT_CONFIRMED
  skip
#else
  !sealed
#endif
}

proctype uploader() {
  byte attempt, placeholder_etag;
  do
#ifdef MUTANT_PLACEHOLDER_REPEATS
  :: attempt < ATTEMPT_COUNT -> attempt++; run put_object(ABSENT, 1)
#else
  :: attempt < ATTEMPT_COUNT -> attempt++; run put_object(ABSENT, attempt)
#endif
  :: atomic { object != ABSENT -> placeholder_etag = object }; break
  od;
  confirm_log_open();
#ifdef MUTANT_CONTENT_IF_ABSENT
  placeholder_etag = ABSENT;
#endif
  run put_object(placeholder_etag, CONTENT);
  run put_object(placeholder_etag, CONTENT);
  atomic { object == CONTENT -> object = ABSENT; object_removed = true }
}

proctype id_page_uploader() {
  byte page = IDS_WITHOUT_RESULTS;
#ifdef MUTANT_RESULTS_WITHOUT_PLACEHOLDER
  page = CONTENT;
#endif
  run put_object(ABSENT, page);
  run put_object(ABSENT, page);
  atomic { object == page -> object = ABSENT; object_removed = true }
}

proctype stream_writer() {
#ifndef MUTANT_SLOT_NOT_RESERVED
  reservation = true;
#endif
  confirm_log_open();
  pending_segment_count = 2;
  run put_segment();
  run put_segment();
  slot == CONTENT;
  if
#ifndef MUTANT_DELETE_WITH_UNRESOLVED_PUT
  :: pending_segment_count > 0 -> slot = TOMBSTONE
#endif
  :: else -> slot = ABSENT
  fi;
  slot_removed = true;
  reservation = false
}

active proctype writer() {
  if :: run uploader() :: run id_page_uploader() :: run stream_writer() fi
}

active proctype collector() {
  sealed = true;
  if :: object != ABSENT -> object = ABSENT :: else fi;
  object_removed = true;
  if :: reservation -> slot = TOMBSTONE; reservation = false :: else fi;
  slot_removed = true
}

active proctype monitor() {
  assert(!(object_removed && object == CONTENT) && !(slot_removed && slot == CONTENT))
}
