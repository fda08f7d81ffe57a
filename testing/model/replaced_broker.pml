/*
 * Rule 6 of docs/internals/restart-rule.md: two processes run with one broker ID. Run it with testing/model/run.
 *
 * Checked: a term has at most one leader, and at most one entry is committed at each index.
 *
 * Messages, logs and terms are represented as in restart_rule.pml. Process p has the voter ID p. A
 * further process has ID 0 and starts unverified. It can receive any prefix of any leader's log, so
 * it stands for an empty or a restored disk. The other processes may exchange messages with both.
 *
 * The model allows more than the implementation: any entry can be a barrier entry for any process,
 * and a leader keeps the acknowledgements that both processes with ID 0 have sent. To keep the search small, a
 * leader flushes each entry as it appends it, and no process votes once the candidate has a quorum.
 */

/* Bounds, set by testing/model/run: VOTERS; ELECTIONS, each with its own term; ENTRIES per log; RESTARTS. */

/* Values of MUTATION. Each except NONE weakens one part of the rule and must cause a violation. */
#define NONE 0
#define SUPERSEDED_VOTE_COUNTS 1
#define SUPERSEDED_SELF_COUNTS 2
#define NAMED_VOTE_COUNTS 3
#define PROGRESS_OF_BOTH 4

#define PROCESSES (VOTERS + 1)
#define REPLACEMENT VOTERS
#define ID(p) ((p) % VOTERS)
#define BIT(p) (1 << (p))
#define HAS(set, p) (((set) >> (p)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAJORITY (VOTERS / 2 + 1)
#define IS_QUORUM(verified, counted) (COUNT(verified) >= MAJORITY || COUNT(counted) > MAJORITY)
#define NIL 255

typedef Process {
  byte term;
  byte log_length;
  byte last_author;
  byte own_election = NIL;
  byte verified_length /* ends with the barrier entry that verified it; NIL if unverified */
}

typedef Election {
  bool is_started;
  bool is_won;
  byte known_processes;
  byte verified_votes;
  byte counted_votes;
  byte log_length;
  byte author[ENTRIES];
  byte named_process[ENTRIES]; /* 1 + the process that a barrier entry names, or 0 */
  byte verified_acks[ENTRIES];
  byte counted_acks[ENTRIES];
  byte commit_length;
  byte barrier[PROCESSES];     /* ends with this leader's barrier entry for the incarnation, or 0 */
  byte match[PROCESSES]
}

Process processes[PROCESSES];
Election elections[ELECTIONS];
byte committed_author[ENTRIES];
byte committed_length;
byte restart_count;

/* Parameters of a step: a process, an election, and a log length or 1 + a second process. */
byte p, e, k;
hidden byte i, j, named, last_barrier, is_verified;

#define P processes[p]
#define E elections[e]
#define LAST_TERM (P.log_length == 0 -> 0 : P.last_author + 1)
#define CANDIDATE_LAST_TERM (E.log_length == 0 -> 0 : E.author[E.log_length - 1] + 1)
#define IS_CANDIDATE_UP_TO_DATE (CANDIDATE_LAST_TERM > LAST_TERM || \
  (CANDIDATE_LAST_TERM == LAST_TERM && E.log_length >= P.log_length))
#define IS_CAUGHT_UP(x) \
  (E.barrier[x] > 0 && E.match[x] >= E.barrier[x] && E.commit_length >= E.barrier[x])
#define WHEN(condition, action) if :: (condition) -> action :: else -> skip fi

/* Searches a prefix of an election's log for the last barrier entry of p's ID that is not p's. */
inline find_last_barrier(election, length) {
  last_barrier = 0;
  for (j : 1 .. length) {
    named = elections[election].named_process[j - 1];
    WHEN(named > 0 && ID(named - 1) == ID(p) && named - 1 != p, last_barrier = j);
    WHEN(named - 1 == p && MUTATION == NAMED_VOTE_COUNTS && election == e, last_barrier = 0)
  }
}

/* Sets is_verified to what p reports. */
inline check_own_verification() {
  find_last_barrier(P.last_author, P.log_length);
  is_verified = P.verified_length != NIL &&
                (P.verified_length >= last_barrier || MUTATION == SUPERSEDED_SELF_COUNTS)
}

/* Clears is_verified if the log of election e supersedes p's verification. */
inline check_reported_verification() {
  find_last_barrier(e, E.log_length);
  WHEN(P.verified_length < last_barrier, is_verified = false)
}

inline set_log_to_prefix() {
  P.log_length = k;
  P.last_author = (k == 0 -> 0 : E.author[k - 1])
}

inline record_vote() {
  P.term = e + 1;
  check_own_verification();
  if
  :: P.own_election != e && MUTATION != SUPERSEDED_VOTE_COUNTS -> check_reported_verification()
  :: else -> skip
  fi;
  WHEN(is_verified, E.verified_votes = E.verified_votes | BIT(ID(p)));
  WHEN(is_verified || HAS(E.known_processes, p), E.counted_votes = E.counted_votes | BIT(ID(p)))
}

inline start_election() {
  E.is_started = true;
  E.known_processes = BIT(PROCESSES) - 1;
  E.log_length = P.log_length;
  for (i : 1 .. P.log_length) {
    E.author[i - 1] = elections[P.last_author].author[i - 1];
    E.named_process[i - 1] = elections[P.last_author].named_process[i - 1]
  }
  P.own_election = e;
  record_vote()
}

/* The entry is a barrier entry for process k - 1 unless k is 0. */
inline append_entry() {
  E.is_won = true;
  E.author[E.log_length] = e;
  E.named_process[E.log_length] = k;
  E.log_length++;
  WHEN(k > 0 && ID(k - 1) == 0 && MUTATION != PROGRESS_OF_BOTH,
       E.barrier[0] = 0; E.match[0] = 0; E.barrier[REPLACEMENT] = 0; E.match[REPLACEMENT] = 0);
  WHEN(k > 0, E.barrier[k - 1] = E.log_length)
}

inline advance_commit_length() {
  for (i : 0 .. E.log_length - 1) {
    for (j : 0 .. PROCESSES - 1) {
      WHEN(IS_CAUGHT_UP(j) && E.match[j] > i, E.verified_acks[i] = E.verified_acks[i] | BIT(ID(j)))
    }
    WHEN(E.author[i] == e && i >= E.commit_length &&
         IS_QUORUM(E.verified_acks[i], E.counted_acks[i]), E.commit_length = i + 1)
  }
  for (i : 1 .. E.commit_length) {
    WHEN(i > committed_length, committed_author[i - 1] = E.author[i - 1]; committed_length = i);
    assert(committed_author[i - 1] == E.author[i - 1])
  }
}

/* The process flushes the first k entries of the leader's log. */
inline receive_entries() {
  WHEN(P.own_election != e, P.own_election = NIL);
  P.term = e + 1;
  WHEN(k > P.log_length || elections[P.last_author].author[k - 1] != E.author[k - 1],
       set_log_to_prefix());
  WHEN(E.barrier[p] > 0 && k >= E.barrier[p] && k > E.match[p], E.match[p] = k);
  check_own_verification();
  for (i : 1 .. k) {
    WHEN(is_verified, E.verified_acks[i - 1] = E.verified_acks[i - 1] | BIT(ID(p)));
    WHEN(is_verified || (E.barrier[p] > 0 && i >= E.barrier[p]),
         E.counted_acks[i - 1] = E.counted_acks[i - 1] | BIT(ID(p)))
  }
  advance_commit_length()
}

inline restart_process() {
  P.own_election = NIL;
  P.verified_length = NIL;
  for (i : 0 .. ELECTIONS - 1) {
    elections[i].known_processes = elections[i].known_processes & ~BIT(p);
    elections[i].barrier[p] = 0;
    elections[i].match[p] = 0
  }
}

/* Merges states that differ only in values that no later step reads. */
inline clear_unused_state() {
  for (e : 0 .. ELECTIONS - 1) {
    WHEN(E.is_won, E.known_processes = 0; E.verified_votes = 0; E.counted_votes = 0);
    for (i : 0 .. ENTRIES - 1) {
      WHEN(i < E.commit_length || E.author[i] != e, E.verified_acks[i] = 0; E.counted_acks[i] = 0)
    }
  }
  p = 0; e = 0; k = 0
}

#define STEP(guard, action) d_step { (guard) -> action; clear_unused_state() }
#define NO_STEP else -> p = 0; e = 0; k = 0
#define CHOOSE(variable, maximum) do :: variable < (maximum) -> variable++ :: break od
#define IS_CANDIDATE (P.own_election != NIL && !elections[P.own_election].is_won)
#define CAN_APPEND (P.own_election == e && E.log_length < ENTRIES && \
  (E.is_won || IS_QUORUM(E.verified_votes, E.counted_votes)))

/* Excludes the processes that have been verified from the start and share their ID with none. */
#define CAN_NAME(x) (processes[x].verified_length != 0 || (x) == 0)

inline run_append_step() {
  CHOOSE(k, PROCESSES);
  if
  :: STEP(k == 0 || (CAN_NAME(k - 1) && (k - 1 == p || ID(k - 1) != ID(p))),
          append_entry(); k = E.log_length; receive_entries())
  :: NO_STEP
  fi
}

inline run_receive_step() {
  k = 1;
  CHOOSE(k, E.log_length);
  if
  :: STEP(true, receive_entries())
  fi
}

active proctype group() {
  processes[REPLACEMENT].verified_length = NIL;
  do
  :: atomic {
       CHOOSE(p, PROCESSES - 1);
       CHOOSE(e, ELECTIONS - 1);
       if
       :: CAN_APPEND -> run_append_step()
       :: !IS_CANDIDATE && E.is_won && P.term <= e + 1 -> run_receive_step()
       :: STEP(!IS_CANDIDATE && !E.is_started && P.term <= e &&
               P.log_length < ENTRIES && (ID(p) == 0 || p <= e + 1), start_election())
       :: STEP(!IS_CANDIDATE && E.is_started && !E.is_won && P.term <= e &&
               !IS_QUORUM(E.verified_votes, E.counted_votes) && IS_CANDIDATE_UP_TO_DATE,
               P.own_election = NIL; record_vote())
       :: STEP(P.term == e + 1 && IS_CAUGHT_UP(p), P.verified_length = E.barrier[p])
       :: STEP(e == 0 && !IS_CANDIDATE && restart_count < RESTARTS,
               restart_count++; restart_process())
       :: NO_STEP
       fi
     }
  od
}
