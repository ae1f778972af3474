/*
 * Safety model of the rise of the feature level (rule 38), for one key. Two processes have this release, and learn of the rise at any
 * later time. The third has release 0.2.0: it read the cluster object before the rise, is never fenced, decodes only frames of
 * version 2, and drops the data that it does not know. As a direct writer or a reader it takes the same steps as in a takeover.
 * Any process may pause between two steps.
 *
 * Properties: the previous release never gets data of level 3, and such data stays in the store once it is saved.
 * Each MUTANT_* macro removes one rule, and must fail.
 */
#define PROCESS_COUNT 3
#define PREVIOUS 2
#define MAX_ROUND 4

byte cluster_level = 2;

/* The head. Its round and frame are its ETag, together with whether it has data of level 3. */
byte head_round, head_frame = 2;
bool head_has_data;

/* The root or segment with the records of each round. Round 0 has ended. */
byte root_frame[MAX_ROUND + 1] = 2;
bool root_has_data[MAX_ROUND + 1], root_is_open[MAX_ROUND + 1];

/* An offer with the final state of a round, which may arrive at any later time, and more than once. */
byte offer_round, offer_level;
bool offer_has_data;

bool data_is_saved;

#ifdef MUTANT_HEAD_IN_FRAME_TWO
#define HEAD_FRAME 2
#else
#define HEAD_FRAME level
#endif

#ifdef MUTANT_ROOT_IN_FRAME_TWO
#define ROOT_FRAME 2
#else
#define ROOT_FRAME level
#endif

/* Blocks the previous release. This release reads the cluster object before it uses the frame. */
inline decode_frame(frame) {
  if
  :: id == PREVIOUS -> frame == 2
  :: else ->
#ifndef MUTANT_FRAME_DOES_NOT_RAISE_LEVEL
    level = (frame > level -> cluster_level : level)
#else
    skip
#endif
  fi
}

inline start_round() {
  assert(!(id == PREVIOUS && has_data));
  if
  :: head_round == seen_round && head_round < MAX_ROUND ->
    head_round++;
    head_frame = HEAD_FRAME;
    head_has_data = has_data;
    root_is_open[head_round] = true;
    held_round = head_round
  :: else -> has_data = false
  fi;
  seen_round = 0;
  assert(!data_is_saved || head_has_data || root_has_data[head_round])
}

active [PROCESS_COUNT] proctype replica() {
  byte id = _pid, level = 2, held_round, seen_round;
  bool has_data;
  do
  :: atomic { id != PREVIOUS && level < cluster_level -> level = cluster_level }
  :: held_round == 0 ->
    /* A takeover from the store. A checkpoint in between fails it as another round does. */
    atomic { decode_frame(head_frame); seen_round = head_round; has_data = head_has_data };
    atomic {
      decode_frame(root_frame[seen_round]);
      has_data = has_data || root_has_data[seen_round];
      if
      :: root_is_open[seen_round] -> root_is_open[seen_round] = false; root_frame[seen_round] = ROOT_FRAME
      :: else
      fi
    };
    atomic {
      if
      :: seen_round == head_round && head_has_data && !has_data -> seen_round = 0
      :: else -> start_round()
      fi
    }
  :: atomic {
#ifdef MUTANT_PREVIOUS_ACCEPTS_MESSAGE
      held_round == 0 && offer_round != 0;
#else
      held_round == 0 && offer_round != 0 && (id != PREVIOUS || offer_level == 2);
#endif
#ifndef MUTANT_MESSAGE_DOES_NOT_RAISE_LEVEL
      level = (id != PREVIOUS && offer_level > level -> offer_level : level);
#endif
      seen_round = offer_round;
      has_data = offer_has_data
    };
    atomic { start_round() }
  :: atomic {
      /* A commit. */
      held_round != 0 && root_is_open[held_round] ->
      root_frame[held_round] = ROOT_FRAME;
      has_data = has_data || level == 3;
      root_has_data[held_round] = root_has_data[held_round] || level == 3;
      data_is_saved = data_is_saved || level == 3;
#ifdef REACH_PREVIOUS_COMMITS_AFTER_RISE
      assert(!(id == PREVIOUS && cluster_level == 3));
#endif
#ifdef REACH_DATA_MOVES_TWICE
      assert(!(head_has_data && held_round == 3 && root_has_data[1]));
#endif
    }
  :: atomic {
      /* A checkpoint, after which the log may drop its records. */
      held_round != 0 && head_round == held_round ->
      head_frame = HEAD_FRAME;
      head_has_data = has_data;
      if
      :: root_is_open[held_round] -> root_has_data[held_round] = false
      :: skip
      fi
    }
  :: atomic {
      /* A release with its offer, or the discovery of a seal. */
      held_round != 0 ->
      if
      :: root_is_open[held_round] ->
        root_is_open[held_round] = false;
        root_frame[held_round] = ROOT_FRAME;
        offer_round = held_round;
        offer_level = level;
        offer_has_data = has_data
      :: else
      fi;
      held_round = 0;
      has_data = false
    }
  od
}

active proctype rise() {
  cluster_level = 3
}
