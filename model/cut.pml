/*
 * Safety model of a consistent cut (rule 39) of three keys. Key 0 sends a transfer to key 1, whose credit sends one to key 2. A transfer is four
 * writes: the enqueue, an attempt, the credit, and the completion. Attempts repeat, and a credit or an answer may be delayed for any time.
 * Each write advances its key's version, so a cut is one version of each key.
 *
 * Without a macro, an exporter reads each key's delivery version, each key's state, and the delivery versions again, each in any order. The
 * delivery barrier only makes that comparison succeed, so it is not modelled: any holder may ignore it.
 * With VARIANT_CAUSAL_TIME, each write has a hybrid logical time, and the exporter selects all writes up to one time. A holder's
 * clock can show any time at any write, which also covers a takeover by another holder.
 *
 * Properties: an accepted cut has no credit without its enqueue, and no completion without its credit.
 * Each MUTANT_* macro removes one rule, and must fail.
 */
#define KEY_COUNT 3
#define TRANSFER_COUNT 2
#define MAX_ATTEMPTS 2
#define MAX_TIME 2

#if defined(MUTANT_TIME_NOT_IN_MESSAGE) || defined(MUTANT_TIME_NOT_IN_ANSWER) || defined(MUTANT_TIME_NOT_IN_DUPLICATE) || \
    defined(MUTANT_TIME_LOST_IN_TAKEOVER) || defined(MUTANT_TIME_NOT_CLOSED) || defined(REACH_TIME_SPLITS_TRANSFER)
#define VARIANT_CAUSAL_TIME
#endif

byte version[KEY_COUNT], delivery_version[KEY_COUNT];

/* The time of the key's latest write, and the time up to which its holder has promised to add no write. */
byte key_time[KEY_COUNT], closed_time[KEY_COUNT];

/* The version of each write of a transfer, or 0. Transfer i goes from key i to key i + 1. */
byte enqueue_version[TRANSFER_COUNT], credit_version[TRANSFER_COUNT], completion_version[TRANSFER_COUNT];

/* The cut, and the version of each key's latest write up to cut_time. */
byte cut_version[KEY_COUNT], version_at_time[KEY_COUNT], cut_time = 1;
bool is_erased;

inline save_write(key, cause_time) {
  version[key]++;
#ifdef VARIANT_CAUSAL_TIME
  if
  :: time = 1
  :: time = MAX_TIME
  fi;
  time = (time > cause_time -> time : cause_time);
#ifndef MUTANT_TIME_LOST_IN_TAKEOVER
  time = (time > key_time[key] -> time : key_time[key]);
#endif
  time = (time > closed_time[key] -> time : closed_time[key] + 1);
  key_time[key] = time;
  version_at_time[key] = (time <= cut_time -> version[key] : version_at_time[key]);
  time = 0
#endif
}

active [TRANSFER_COUNT] proctype transfer() {
  byte sender = _pid, attempt_count, message_count, message_time, answer_count, answer_time, time;
  do
  :: atomic {
      sender == 0 && enqueue_version[0] == 0 ->
      save_write(0, 0);
      enqueue_version[0] = version[0]
    }
  :: atomic {
      enqueue_version[sender] != 0 && completion_version[sender] == 0 && attempt_count < MAX_ATTEMPTS && !(sender == 0 && is_erased) ->
      save_write(sender, 0);
#ifndef MUTANT_ATTEMPT_NOT_RECORDED
      delivery_version[sender] = version[sender];
#endif
#ifndef MUTANT_TIME_NOT_IN_MESSAGE
      message_time = (attempt_count == 0 -> key_time[sender] : message_time);
#endif
      attempt_count++;
      message_count++
    }
  :: atomic {
      message_count > 0 ->
      message_count--;
      if
      :: credit_version[sender] == 0 ->
        save_write(sender + 1, message_time);
        credit_version[sender] = version[sender + 1];
        if
        :: sender + 1 < TRANSFER_COUNT -> enqueue_version[sender + 1] = version[sender + 1]
        :: else
        fi;
        answer_time = key_time[sender + 1]
      :: else ->
#ifdef MUTANT_TIME_NOT_IN_DUPLICATE
        answer_time = 0
#else
        answer_time = key_time[sender + 1]
#endif
      fi;
#ifdef MUTANT_TIME_NOT_IN_ANSWER
      answer_time = 0;
#endif
      answer_count++
    }
  :: atomic {
      answer_count > 0 && completion_version[sender] == 0 && !(sender == 0 && is_erased) ->
      save_write(sender, answer_time);
#ifndef MUTANT_COMPLETION_NOT_RECORDED
      delivery_version[sender] = version[sender];
#endif
      completion_version[sender] = version[sender]
    }
  :: atomic {
      sender == 0 && !is_erased ->
      save_write(0, 0);
#ifdef MUTANT_ERASURE_DROPS_DELIVERY_VERSION
      delivery_version[0] = 0;
#endif
      is_erased = true
    }
  od
}

#define IS_IN_CUT(write_version, key) (write_version != 0 && write_version <= cut_version[key])

/* Runs `step` once for each key, in any order. */
#define FOR_EACH_KEY(step) \
  do \
  :: atomic { \
      visited_keys != (1 << KEY_COUNT) - 1 -> \
      if \
      :: !(visited_keys & 1) -> index = 0 \
      :: !(visited_keys & 2) -> index = 1 \
      :: !(visited_keys & 4) -> index = 2 \
      fi; \
      step; \
      visited_keys = visited_keys | (1 << index); \
      index = 0 \
    } \
  :: atomic { visited_keys == (1 << KEY_COUNT) - 1 -> visited_keys = 0 }; break \
  od

active proctype exporter() {
  byte index, visited_keys, baseline[KEY_COUNT];
  bool is_refused;
#if defined(MUTANT_TIME_NOT_CLOSED)
  FOR_EACH_KEY(cut_version[index] = version_at_time[index]);
#elif defined(VARIANT_CAUSAL_TIME)
  FOR_EACH_KEY(closed_time[index] = cut_time; cut_version[index] = version_at_time[index]);
#elif defined(MUTANT_BASELINE_FROM_SCAN)
  FOR_EACH_KEY(baseline[index] = delivery_version[index]; cut_version[index] = version[index]);
  FOR_EACH_KEY(is_refused = is_refused || baseline[index] != delivery_version[index]);
#elif defined(MUTANT_COMPARISON_IN_SCAN)
  FOR_EACH_KEY(baseline[index] = delivery_version[index]);
  FOR_EACH_KEY(is_refused = is_refused || baseline[index] != delivery_version[index]; cut_version[index] = version[index]);
#else
  FOR_EACH_KEY(baseline[index] = delivery_version[index]);
  FOR_EACH_KEY(cut_version[index] = version[index]);
  FOR_EACH_KEY(is_refused = is_refused || baseline[index] != delivery_version[index]);
#endif
  atomic {
    !is_refused ->
    for (index : 0 .. TRANSFER_COUNT - 1) {
      assert(!IS_IN_CUT(credit_version[index], index + 1) || IS_IN_CUT(enqueue_version[index], index));
      assert(!IS_IN_CUT(completion_version[index], index) || IS_IN_CUT(credit_version[index], index + 1))
    }
#ifdef REACH_CREDIT_DURING_EXPORT
    assert(!(IS_IN_CUT(completion_version[0], 0) && credit_version[1] != 0 && !IS_IN_CUT(credit_version[1], 2)));
#endif
#ifdef REACH_TIME_SPLITS_TRANSFER
    assert(!(IS_IN_CUT(credit_version[0], 1) && completion_version[0] != 0 && !IS_IN_CUT(completion_version[0], 0)));
#endif
  }
}
