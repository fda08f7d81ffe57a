/*
 * Raft with Tiller's rule for restarted replicas (docs/internals/restart-rule.md). Run it with testing/model/run.
 *
 * Checked: a term has at most one leader, and at most one entry is committed at each index.
 *
 * Messages are implicit. An election slot records a vote request and, once won, the leader's log.
 * Any replica may receive that request, or any prefix of that log, at any later time and any number
 * of times, even after the sender has died. Responses accumulate in the slot and stay countable
 * after the responder restarts. This covers loss, delay, reordering and duplication.
 *
 * The model allows more than the implementation: there is no pre-vote, a leader learns of a restart
 * at once and yet keeps the earlier incarnation's acknowledgements, and an entry commits as soon as
 * a quorum has acknowledged it. An empty disk is a rollback to the initial state. Snapshots,
 * tombstones and liveness are left to the Java simulation.
 *
 * Two reductions are argued, not checked. Lost elections and heartbeats are omitted, because they
 * only raise terms, which only disables steps. The initial voters are interchangeable, so candidates
 * and damaged replicas take the lowest unused IDs.
 */

/*
 * Bounds, set by testing/model/run: REPLICAS, of which the first VOTERS are the initial voters; ELECTIONS;
 * TERMS (if it is below ELECTIONS, the last elections compete for one term); ENTRIES per log; and the
 * numbers of ROLLBACKS, of RESTARTS with an intact disk, and of membership CHANGES. With REPLACING
 * set to 1, the group starts after a promotion of voter 3 while voter 2 was absent.
 */

/* Values of MUTATION. Each except NONE weakens one part of the rule and must cause a violation. */
#define NONE 0
#define UNVERIFIED_VOTE_COUNTS 1
#define UNVERIFIED_ACK_COUNTS 2
#define VERIFY_BEFORE_BARRIER 3
#define VERIFY_BY_FIRST_ENTRY 4
#define REPEAT_VOTE 5
#define UNKNOWN_INCARNATION_VOTES 6
#define ACK_BEFORE_BARRIER 7
#define SMALL_EVEN_QUORUM 8
#define PROMOTED_IN_JOINT_QUORUM 9
#define UNVERIFIED_JOINT_QUORUM 10
#define CHANGE_DURING_REPLACEMENT 11

#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) >> (r)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAJORITY(voters) (COUNT(voters) / 2 + 1)
#if MUTATION == SMALL_EVEN_QUORUM
#define ENLARGED(voters) (COUNT(voters) - MAJORITY(voters) + 2)
#else
#define ENLARGED(voters) (MAJORITY(voters) + 1)
#endif
/* Bits 5 to 7 of a voter set hold 1 + the voter that was absent when PROMOTED was added, or 0. */
#define PROMOTED 3
#define PLAIN(voters) ((voters) & 31)
#define WITH_ABSENT(voters, r) ((voters) | ((r) + 1) << 5)
#define IS_REPLACING(voters) ((voters) > 31)
#define ABSENT(voters) (((voters) >> 5) - 1)
#if MUTATION == PROMOTED_IN_JOINT_QUORUM
#define JOINT_SET(verified, counted) (verified)
#elif MUTATION == UNVERIFIED_JOINT_QUORUM
#define JOINT_SET(verified, counted) ((counted) & ~BIT(PROMOTED))
#else
#define JOINT_SET(verified, counted) ((verified) & ~BIT(PROMOTED))
#endif
#define IS_QUORUM(verified, counted, voters) \
  (COUNT((verified) & (voters)) >= MAJORITY(voters) || \
   (IS_REPLACING(voters) && 2 * COUNT(JOINT_SET(verified, counted) & (voters) & \
                                      ~BIT(ABSENT(voters))) >= COUNT(voters)) || \
   COUNT((counted) & (voters)) >= ENLARGED(voters))
#define MIN_VOTERS 3
#define NIL 255

/*
 * Every log is a prefix of some leader's log, so it is stored as a length and the election whose
 * leader appended its last entry. That is exact while each term has one leader, which is asserted.
 */
typedef Replica {
  byte term;
  byte log_length;
  byte last_author;
  byte own_election = NIL; /* the election that it is running or has won */
  bool is_verified = true
}

typedef Election {
  bool is_started;
  byte candidate;
  bool is_won;
  byte known_replicas; /* set whose current incarnation is older than the vote request */
  byte verified_votes;
  byte counted_votes;
  byte log_length;
  byte author[ENTRIES];     /* election whose leader appended each entry */
  byte voters[ENTRIES];     /* voter set in effect after each entry */
  byte verified_acks[ENTRIES];
  byte counted_acks[ENTRIES];
  byte commit_length;
  byte barrier[REPLICAS];   /* log length when the unverified current incarnation started */
  byte match[REPLICAS]      /* length that this incarnation acknowledged */
}

Replica replicas[REPLICAS];
Election elections[ELECTIONS];
byte committed_author[ENTRIES];
byte committed_length;
byte damaged_replica = NIL;
byte rollback_count, restart_count, change_count;

/* Parameters of a step: a replica, an election, and a log length or second replica. */
byte r, e, k;
hidden byte i, j;

#define R replicas[r]
#define E elections[e]
#define TERM(x) (x < TERMS -> x + 1 : TERMS)
#define FIRST_VOTER_SET (REPLACING -> WITH_ABSENT(BIT(VOTERS) - 1, 2) : BIT(VOTERS) - 1)
#define VOTER_SET (E.log_length == 0 -> FIRST_VOTER_SET : E.voters[E.log_length - 1])
#define REPLICA_LAST_TERM (R.log_length == 0 -> 0 : TERM(R.last_author))
#define CANDIDATE_LAST_TERM (E.log_length == 0 -> 0 : TERM(E.author[E.log_length - 1]))
#define IS_CANDIDATE_UP_TO_DATE (CANDIDATE_LAST_TERM > REPLICA_LAST_TERM || \
  (CANDIDATE_LAST_TERM == REPLICA_LAST_TERM && E.log_length >= R.log_length))

#if MUTATION == VERIFY_BEFORE_BARRIER
#define IS_CAUGHT_UP(x) (E.commit_length > 0 && E.match[x] >= E.commit_length)
#elif MUTATION == VERIFY_BY_FIRST_ENTRY
#define IS_CAUGHT_UP(x) (E.match[x] > E.barrier[x] && (E.commit_length > E.barrier[x] || \
  (HAS(E.counted_votes & E.known_replicas, x) && COUNT(E.counted_votes) >= ENLARGED(VOTER_SET))))
#else
#define IS_CAUGHT_UP(x) (E.match[x] > E.barrier[x] && E.commit_length > E.barrier[x])
#endif

#if MUTATION == REPEAT_VOTE
#define CAN_VOTE (R.term < TERM(e) || (R.term == TERM(e) && TERM(0) == TERM(e) && \
  elections[0].candidate == E.candidate && HAS(elections[0].counted_votes, r)))
#else
#define CAN_VOTE (R.term < TERM(e))
#endif

#define WHEN(condition, action) if :: (condition) -> action :: else -> skip fi

inline set_log_to_prefix() {
  R.log_length = k;
  R.last_author = (k == 0 -> 0 : E.author[k - 1])
}

inline record_vote() {
  R.term = TERM(e);
  WHEN(R.is_verified || MUTATION == UNVERIFIED_VOTE_COUNTS,
       E.verified_votes = E.verified_votes | BIT(r));
  WHEN(R.is_verified || HAS(E.known_replicas, r) || MUTATION == UNKNOWN_INCARNATION_VOTES,
       E.counted_votes = E.counted_votes | BIT(r))
}

inline start_election() {
  E.is_started = true;
  E.candidate = r;
  E.known_replicas = BIT(REPLICAS) - 1;
  E.log_length = R.log_length;
  for (i : 1 .. R.log_length) {
    E.author[i - 1] = elections[R.last_author].author[i - 1];
    E.voters[i - 1] = elections[R.last_author].voters[i - 1]
  }
  R.own_election = e;
  record_vote()
}

#define APPEND_ENTRY(voter_set) \
  E.voters[E.log_length] = voter_set; E.author[E.log_length] = e; E.log_length++

inline become_leader() {
  for (i : 0 .. ELECTIONS - 1) {
    assert(!(elections[i].is_won && TERM(i) == TERM(e)))
  }
  for (i : 0 .. REPLICAS - 1) {
    E.barrier[i] = (replicas[i].is_verified -> 0 : E.log_length)
  }
  E.is_won = true;
  APPEND_ENTRY(VOTER_SET)
}

inline advance_commit_length() {
  for (i : 0 .. E.log_length - 1) {
    for (j : 0 .. REPLICAS - 1) {
      WHEN(IS_CAUGHT_UP(j) && E.match[j] > i, E.verified_acks[i] = E.verified_acks[i] | BIT(j))
    }
    j = VOTER_SET;
    WHEN(E.author[i] == e && i >= E.commit_length &&
         IS_QUORUM(E.verified_acks[i], E.counted_acks[i], j), E.commit_length = i + 1)
  }
  for (i : 1 .. E.commit_length) {
    WHEN(i > committed_length, committed_author[i - 1] = E.author[i - 1]; committed_length = i);
    assert(committed_author[i - 1] == E.author[i - 1])
  }
}

/* A leader flushes its own entries by this step too, so its flush may follow its followers'. */
inline receive_entries() {
  WHEN(R.own_election != e, R.own_election = NIL);
  R.term = TERM(e);
  WHEN(k > R.log_length || elections[R.last_author].author[k - 1] != E.author[k - 1],
       set_log_to_prefix());
  WHEN(!R.is_verified && k > E.match[r], E.match[r] = k);
  for (i : 1 .. k) {
    WHEN(R.is_verified || MUTATION == UNVERIFIED_ACK_COUNTS,
         E.verified_acks[i - 1] = E.verified_acks[i - 1] | BIT(r));
    WHEN(i > E.barrier[r] || MUTATION == ACK_BEFORE_BARRIER,
         E.counted_acks[i - 1] = E.counted_acks[i - 1] | BIT(r))
  }
  advance_commit_length()
}

inline reset_progress() {
  for (i : 0 .. ELECTIONS - 1) {
    elections[i].barrier[r] = (R.is_verified || !elections[i].is_won -> 0 : elections[i].log_length);
    elections[i].match[r] = 0
  }
}

inline restart_replica() {
  R.own_election = NIL;
  for (i : 0 .. ELECTIONS - 1) {
    elections[i].known_replicas = elections[i].known_replicas & ~BIT(r)
  }
  R.is_verified = false;
  reset_progress()
}

/* The restored log is any prefix of any leader's log, with the lowest term that fits it. */
inline roll_back_disk() {
  rollback_count++;
  damaged_replica = r;
  set_log_to_prefix();
  R.term = REPLICA_LAST_TERM;
  restart_replica()
}

/* Merges states that differ only in values that no later step reads. */
inline clear_unused_state() {
  for (e : 0 .. ELECTIONS - 1) {
#if MUTATION != REPEAT_VOTE && MUTATION != VERIFY_BY_FIRST_ENTRY
    WHEN(E.is_won, E.candidate = 0; E.known_replicas = 0; E.verified_votes = 0; E.counted_votes = 0);
#endif
    for (i : 0 .. ENTRIES - 1) {
      WHEN(i < E.commit_length || E.author[i] != e, E.verified_acks[i] = 0; E.counted_acks[i] = 0)
    }
  }
  r = 0; e = 0; k = 0
}

#define STEP(guard, action) d_step { (guard) -> action; clear_unused_state() }
#define NO_STEP else -> r = 0; e = 0; k = 0
#define CHOOSE(variable, maximum) do :: variable < (maximum) -> variable++ :: break od
#define CAN_APPEND (R.own_election == e && E.log_length < ENTRIES)
#define IS_CANDIDATE (R.own_election != NIL && !elections[R.own_election].is_won)
#define IS_CANONICAL(maximum) (r <= (maximum) || r >= VOTERS || (REPLACING && r >= 2 && r - 2 <= (maximum)))
#define CAN_ROLL_BACK (rollback_count < ROLLBACKS && IS_CANONICAL(ELECTIONS + rollback_count) && \
  (damaged_replica == NIL || damaged_replica == r))

inline run_election_step() {
  if
  :: STEP(!IS_CANDIDATE && !E.is_started && R.term < TERM(e) && R.log_length < ENTRIES &&
          IS_CANONICAL(e), start_election())
  :: STEP(!IS_CANDIDATE && E.is_started && CAN_VOTE && IS_CANDIDATE_UP_TO_DATE,
          R.own_election = NIL; record_vote())
  :: STEP(CAN_APPEND && IS_QUORUM(E.verified_votes, E.counted_votes, VOTER_SET), become_leader())
  :: NO_STEP
  fi
}

#define IS_MEMBERSHIP_COMMITTED (E.voters[E.commit_length - 1] == VOTER_SET)
#define CHANGE_VOTERS(voter_set) change_count++; APPEND_ENTRY(voter_set); advance_commit_length()

/* The leader adds or removes voter k, adds PROMOTED while k is absent, or ends that replacement. */
inline run_membership_step() {
  CHOOSE(k, REPLICAS - 1);
  if
  :: STEP(k != r && IS_MEMBERSHIP_COMMITTED && COUNT(VOTER_SET ^ BIT(k)) >= MIN_VOTERS &&
          (!IS_REPLACING(VOTER_SET) || k == PROMOTED || k == ABSENT(VOTER_SET) ||
           MUTATION == CHANGE_DURING_REPLACEMENT),
          CHANGE_VOTERS(PLAIN(VOTER_SET) ^ BIT(k)))
#if REPLICAS > VOTERS
  :: STEP(k != r && k < PROMOTED && IS_MEMBERSHIP_COMMITTED && VOTER_SET == BIT(PROMOTED) - 1,
          CHANGE_VOTERS(WITH_ABSENT(VOTER_SET | BIT(PROMOTED), k)))
#endif
#if REPLACING
  :: STEP(k == 0 && IS_MEMBERSHIP_COMMITTED && IS_REPLACING(VOTER_SET),
          CHANGE_VOTERS(PLAIN(VOTER_SET)))
#endif
  :: NO_STEP
  fi
}

inline run_log_prefix_step() {
  k = 1;
  CHOOSE(k, E.log_length);
  if
  :: STEP(R.term <= TERM(e), receive_entries())
  :: STEP(CAN_ROLL_BACK, roll_back_disk())
  :: NO_STEP
  fi
}

active proctype group() {
  do
  :: atomic {
       CHOOSE(r, REPLICAS - 1);
       CHOOSE(e, ELECTIONS - 1);
       if
       :: !E.is_won -> run_election_step()
       :: E.is_won && !IS_CANDIDATE -> run_log_prefix_step()
       :: change_count < CHANGES && CAN_APPEND && E.commit_length > 0 -> run_membership_step()
       :: STEP(CAN_APPEND && E.is_won, APPEND_ENTRY(VOTER_SET))
       :: STEP(!R.is_verified && R.term == TERM(e) && IS_CAUGHT_UP(r),
               WHEN(damaged_replica == r, damaged_replica = NIL);
               R.is_verified = true; reset_progress())
       :: STEP(e == 0 && !IS_CANDIDATE && restart_count < RESTARTS,
               restart_count++; restart_replica())
       :: STEP(e == 0 && !IS_CANDIDATE && CAN_ROLL_BACK, roll_back_disk())
       :: NO_STEP
       fi
     }
  od
}
