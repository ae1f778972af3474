/*
 * Safety model of an import against the cut of a standby (rule 54). An import has no change record, so the cut can pass it.
 * An import from before a frozen cut is copied, stored as missing, or named in the progress.
 *
 * One key is imported. Two shippers serve either of two partitions, as a paused process and its replacement do.
 * The import has the first time that was not closed when its copy request was stored. A truncated listing is not modeled.
 *
 * Every MUTANT_* removes a rule and must fail. REACH_* asserts that a state is unreachable and must fail.
 */
#define MAX_TIME 2
#define CUT (shipped[0] < shipped[1] -> shipped[0] : shipped[1])

/* The primary. */
byte closed, import_time;
bool has_request;

/* The standby. is_copied includes a key that is stored as missing. The other variables are its progress. */
bool is_copied, is_named, is_frozen;
byte shipped[2], listing_time;

inline record_shipment() {
  shipped[partition] = (is_frozen || time < shipped[partition] -> shipped[partition] : time)
}

inline record_listing() {
  if
#ifdef MUTANT_OLDER_LISTING_REPLACES_NEWER
  :: !is_frozen -> listing_time = time; is_named = is_listed
#else
  :: !is_frozen && time >= listing_time -> listing_time = time; is_named = is_listed
#endif
  :: else
  fi
}

active [2] proctype shipper() {
  byte time, partition;
  bool is_listed;
  do
  :: if :: partition = 0 :: partition = 1 fi;
#ifdef MUTANT_LISTING_BEFORE_CLOSED_TIME
     is_listed = has_request;
#endif
     time = closed;
     if
     :: time <= listing_time -> record_shipment()
     :: else ->
#ifndef MUTANT_LISTING_BEFORE_CLOSED_TIME
        is_listed = has_request;
#endif
#ifdef MUTANT_SHIPMENT_BEFORE_LISTING
        record_shipment();
#endif
        d_step { record_shipment(); record_listing() }
     fi
  od
}

active proctype primary() {
  do
  :: d_step { closed < MAX_TIME -> closed++ }
  :: d_step { import_time == 0 -> import_time = closed + 1; has_request = true }
  od
}

active proctype copier() {
  has_request;
#ifdef MUTANT_DELETION_BEFORE_COPY
  has_request = false;
#endif
  is_copied = true;
  has_request = false
}

active proctype promotion() {
  is_frozen = true;
#ifdef REACH_NAMED_IMPORT_BEFORE_CUT
  assert(!(import_time > 0 && import_time <= CUT && !is_copied));
#endif
  assert(import_time == 0 || import_time > CUT || is_copied || is_named)
}
