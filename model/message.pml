/*
 * Safety model of messages (rules 58 and 59). One sender sends transfers to one receiver. Each is applied at most once,
 * a completed one exactly once, and a refunded one never. So the sum of both balances and the amounts in transit is constant.
 *
 * A message is its sequence number. Attempts and answers stay in the network forever, so each may arrive at any time and any
 * number of times. The receiver's command may reject at any time. Each step is one saved write: fencing.pml has takeovers, and
 * cut.pml shows that an export or a standby is a state of this model.
 *
 * Every MUTANT_* removes a rule and must fail. REACH_* asserts that a state is unreachable and must fail.
 */
#define MESSAGE_COUNT 3
#define BIT(sequence) (1 << (sequence))
#define NONE 0
#define APPLIED 1
#define REJECTED 2

/* The sender. Sets of messages are bit masks. */
byte sent_count, pending, debited, completed, refunded;

/* The network: for each message, the sets of completed messages that its attempts report, and the outcomes of its answers. */
byte attempts[MESSAGE_COUNT], answers[MESSAGE_COUNT];

/* The receiver. */
byte known_completed, receipts[MESSAGE_COUNT], credited;

/* The messages that have had a second attempt, and those whose first attempt has a saved rejection in place of a receipt. */
byte retried, first_rejected;

/* The message of the receiver's last write, plus one; 0 if that write had none. */
byte last_received;

inline start_attempt(sequence) {
  d_step {
    pending & BIT(sequence);
    retried = retried | (attempts[sequence] -> BIT(sequence) : 0);
#ifdef MUTANT_ATTEMPT_COMPLETES_EARLIER_MESSAGES
    attempts[sequence] = attempts[sequence] | BIT(BIT(sequence) - 1)
#else
    /* The messages before the first pending one. An attempt may also report the gaps between later ones. */
    attempts[sequence] = attempts[sequence] | BIT((pending & 1 -> 0 : (pending & 2 -> 1 : 3))) | BIT((BIT(sequence) - 1) & ~pending)
#endif
  }
}

inline complete_message(sequence, outcome) {
  d_step {
#ifdef MUTANT_FIRST_REJECTION_COVERS_LATER_ATTEMPTS
    (pending & BIT(sequence)) && ((answers[sequence] & outcome) || (outcome == REJECTED && (first_rejected & BIT(sequence))));
#else
    (pending & BIT(sequence)) && ((answers[sequence] & outcome) || (outcome == REJECTED && (first_rejected & ~retried & BIT(sequence))));
#endif
    pending = pending & ~BIT(sequence);
    if
    :: outcome == APPLIED -> completed = completed | BIT(sequence)
    :: else -> refunded = refunded | BIT(sequence)
    fi
  }
}

/* A receiver without entries has no receipts. */
inline reject_first_attempt(sequence) {
  d_step {
    attempts[sequence] && known_completed == 0 && receipts[0] + receipts[1] + receipts[2] == NONE;
    first_rejected = first_rejected | BIT(sequence)
  }
}

inline receive_message(sequence, reported, outcome) {
  d_step {
    (attempts[sequence] & BIT(reported)) && !(first_rejected & ~retried & BIT(sequence));
    if
    :: receipts[sequence] != NONE -> answers[sequence] = answers[sequence] | receipts[sequence]
#ifndef MUTANT_STALE_ATTEMPT_IS_APPLIED
    :: receipts[sequence] == NONE && (known_completed & BIT(sequence)) -> assert(!(pending & BIT(sequence)))
#endif
    :: else ->
#ifdef MUTANT_GAPS_NOT_STORED
       known_completed = known_completed | (reported == 2 -> 0 : reported);
#else
       known_completed = known_completed | reported;
#endif
       receipts[0] = (reported & 1 -> NONE : receipts[0]);
       receipts[1] = (reported & 2 -> NONE : receipts[1]);
#ifdef MUTANT_REJECTION_WITHOUT_RECEIPT
       receipts[sequence] = (outcome == APPLIED -> APPLIED : NONE);
#else
       receipts[sequence] = outcome;
#endif
       assert(outcome == REJECTED || !(credited & BIT(sequence)));
       credited = credited | (outcome == APPLIED -> BIT(sequence) : 0);
       answers[sequence] = answers[sequence] | outcome;
       last_received = sequence + 1
    fi
  }
}

active [MESSAGE_COUNT] proctype message() {
  do
  :: d_step { sent_count == _pid; sent_count++; pending = pending | BIT(_pid); debited = debited | BIT(_pid) }
  :: start_attempt(_pid)
  :: reject_first_attempt(_pid)
  :: complete_message(_pid, APPLIED)
  :: complete_message(_pid, REJECTED)
  :: receive_message(_pid, 0, APPLIED)
  :: receive_message(_pid, 0, REJECTED)
  :: receive_message(_pid, 1, APPLIED)
  :: receive_message(_pid, 1, REJECTED)
  :: receive_message(_pid, 2, APPLIED)
  :: receive_message(_pid, 2, REJECTED)
  :: receive_message(_pid, 3, APPLIED)
  :: receive_message(_pid, 3, REJECTED)
  od
}

/* By rule 59, erasures and restores change none of the variables above. */
active proctype operator() {
  do
#ifdef MUTANT_ERASURE_DROPS_RECEIPTS
  :: d_step { known_completed = 0; receipts[0] = NONE; receipts[1] = NONE; receipts[2] = NONE }
#endif
#ifdef MUTANT_ERASURE_DROPS_PENDING_MESSAGES
  :: pending = 0
#endif
#ifdef MUTANT_RESTORE_UNDOES_MESSAGE
  :: d_step {
       last_received > 0;
       credited = credited & ~BIT(last_received - 1);
       receipts[last_received - 1] = NONE;
       last_received = 0
     }
#endif
  :: d_step {
       assert((credited & ~debited) == 0 && (completed & ~credited) == 0 && (refunded & credited) == 0);
       assert(debited == (pending | completed | refunded));
#ifdef REACH_COMPLETION_AND_REFUND_WITHOUT_RECEIPTS
       assert(!(completed == 1 && refunded == 2 && known_completed == 3));
#endif
#ifdef REACH_RECEIPT_DROPPED_AFTER_PENDING_MESSAGE
       assert(!(known_completed == 2 && (pending & 1)));
#endif
     }
  od
}
