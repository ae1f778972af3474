/*
 * Safety model of the creation marker (rule 8): once a key has given an answer, nobody treats it as absent, even if its
 * head is deleted from outside; and nobody reports damage unless the head was deleted.
 *
 * Each replica makes up to ATTEMPT_COUNT attempts, and may crash between any two steps. An import is a creation, and a
 * store read is the lookup alone. Logs and fencing are not modeled (fencing.pml).
 *
 * The model assumes that no creation of the key is running at the deletion: the store then accepts that creation's put,
 * whatever was read before. MUTANT_DELETION_DURING_CREATION drops the assumption. Every other MUTANT_* removes a rule.
 * All must fail. REACH_* asserts that a state is unreachable and must fail.
 */
#define ATTEMPT_COUNT 2

/* The store. An ETag of 0 is an absent head. */
byte head_etag, last_etag;
bool head_has_marker, marker;

/* Ghosts. */
bool answered, deleted;
byte creation_count;

inline put_head(has_marker) { last_etag++; head_etag = last_etag; head_has_marker = has_marker }

active [3] proctype replica() {
  byte attempt, etag;
  bool has_marker, was_answered, is_early;
  do
  :: attempt == ATTEMPT_COUNT -> break
  :: else ->
     d_step { attempt++; was_answered = answered };
     if
     :: d_step { !marker -> is_early = true; creation_count++ } /* The marker's read overtakes the head's. */
     :: skip
     fi;
     d_step { etag = head_etag; has_marker = head_has_marker; creation_count = creation_count - (is_early && etag != 0) };
     if
     :: etag == 0 ->
        d_step {
#ifndef MUTANT_NO_MARKER_READ
          has_marker = marker && !is_early;
#endif
          creation_count = creation_count + (!has_marker && !is_early)
        };
        if
        :: has_marker ->
#ifndef MUTANT_NO_SECOND_HEAD_READ
           etag = head_etag;
#endif
           assert(etag != 0 || deleted); /* Damage is reported only after a deletion. */
#ifdef REACH_DAMAGE_REPORTED
           assert(etag != 0 || !answered)
#endif
        :: else ->
           assert(!was_answered); /* A read answers that the key is absent. */
#ifdef MUTANT_MARKER_BEFORE_HEAD
           marker = true;
#endif
           if
           :: atomic { head_etag == 0 -> assert(!answered); put_head(false) };
              if
#ifndef MUTANT_ANSWER_BEFORE_MARKER
              :: marker = true; answered = true
#else
              :: answered = true
#endif
              :: skip /* A crash. */
              fi
           :: skip /* A crash, or a rejected put. */
           fi;
           creation_count--
        fi
     :: else -> /* A takeover. */
#ifndef MUTANT_TAKEOVER_WITHOUT_MARKER
        marker = marker || !has_marker;
#endif
        if
        :: atomic { head_etag == etag -> put_head(true) }; answered = true
        :: skip
        fi
     fi;
     d_step { etag = 0; has_marker = false; was_answered = false; is_early = false }
  od
}

active proctype operator() {
end:
#ifdef MUTANT_DELETION_DURING_CREATION
  d_step { head_etag != 0 -> head_etag = 0; head_has_marker = false; deleted = true }
#else
  d_step { head_etag != 0 && creation_count == 0 -> head_etag = 0; head_has_marker = false; deleted = true }
#endif
}
