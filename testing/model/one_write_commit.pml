/*
 * The commit that writes its outputs only at their destination (docs/internals/queue-internals.md). Run it
 * with testing/model/run.
 *
 * Checked: no output is stored twice; a commit that was reported or acknowledged loses no output;
 * one that was rejected or dropped has none; and no stream waits for a position that never comes.
 *
 * One source shard has two leases. Commit 0 has outputs for keys 0 and 1, and commit 1 for key 1.
 * The destination may split between those keys. Workers retry at any time.
 *
 * A source leader changes its memory, and a separate step commits all its changes. A deposed leader
 * keeps sending and receiving, but commits nothing. The destination executes a request and commits
 * it in one step, or loses it: that is its failover, and also what its deposed leader does. A
 * response may be lost. One request per run is also kept, and arrives again at any later times.
 *
 * The model allows more than the implementation: a leader may resend a prepared body, and it
 * reports a recovered commit without proving its leadership. Holds, timers, reads and splits of the
 * source are left to the Java tests.
 */

/* Bounds, set by testing/model/run: source LEADERS, outbox POSITIONS, and SPLITS and REPEATS, 0 or 1. */

/* Values of MUTATION. Each except NONE removes one rule and must cause a violation. */
#define NONE 0
#define TRANSFER_IGNORES_FENCE 1
#define DUPLICATE_IGNORES_FENCE 2
#define QUERY_IGNORES_FENCE 3
#define ANSWER_BEFORE_COMMIT 4
#define QUERY_BEFORE_EPOCH_COMMIT 5
#define STREAM_NOT_BLOCKED 6
#define SEND_BEFORE_DROP_COMMIT 7
#define REROUTING_UNBLOCKS 8
#define QUERY_IGNORES_RANGE 9
#define SPLIT_LOSES_FENCE 10
#define RETRY_DOES_NOT_WAIT 11
#define NACK_DOES_NOT_WAIT 12
#define AFTER_RECOVERED_POSITION 13
#define DIVIDE_WITHOUT_FALLBACK 14
#define SEND_BEFORE_FALLBACK_COMMIT 15

/* States of a position. A row is EMPTY, PREPARED or DECIDED. */
#define EMPTY 0
#define PREPARING 1    /* the prepare row is uncommitted */
#define PREPARED 2
#define DECIDING 3     /* the ordinary outbox row is uncommitted */
#define FALLING_BACK 4 /* the same, over a committed prepare row */
#define DECIDED 5
#define RECOVERED 6    /* an earlier leader's prepare, without its body */
#define DROPPING 7
#define DROPPED 8      /* only for AFTER_RECOVERED_POSITION; otherwise EMPTY */

/* Sets of keys. A range is such a set. */
#define LEFT 1
#define RIGHT 2
#define BOTH 3
#define OUTPUTS(commit) (commit == 0 -> BOTH : RIGHT)

#define LIVE 0
#define ACKNOWLEDGED 1
#define REVOKED 2

/* Arrays are indexed by position, from 1. */
typedef Source {
  byte epoch;
  byte last_position;
  byte lease[2];
  byte state[POSITIONS + 1];
  byte commit[POSITIONS + 1];
  byte unstored_keys[POSITIONS + 1];
  bool is_epoch_committed;
  bool knows_split
}

typedef Request {
  byte sender;
  byte epoch;
  byte range; /* 0 if there is no request */
  bool is_query;
  byte position;
  byte after_position;
  byte commit
}

Source rows;
Source leaders[LEADERS];
byte current_leader;

/* The destination, by half. Before the split only index 0 is used. */
bool is_split;
byte watermark[2];
byte min_epoch[2];
byte stored_keys[2]; /* by commit */

Request request, repeated_request;

/* Parameters of a step: a leader, a position or commit, and a range. */
byte l, p, r;
hidden byte i, is_accepted, is_blocked;

#define L leaders[l]
#define S leaders[request.sender]
#define HALF (request.range == RIGHT -> 1 : 0)
#define WHEN(condition, action) if :: (condition) -> action :: else -> skip fi
#define IS_UNDECIDED(s) (s == PREPARING || s == PREPARED || s == RECOVERED)
#define PREPARES(source, x, c) \
  (x <= POSITIONS && IS_UNDECIDED(source.state[x]) && source.commit[x] == c)
#define HAS_PREPARE(source, c) (PREPARES(source, 1, c) || PREPARES(source, 2, c) || \
  PREPARES(source, 3, c) || PREPARES(source, 4, c))
#define IS_ROW_OF(x, c) (x <= POSITIONS && rows.state[x] == DECIDED && rows.commit[x] == c)
#define HAS_OUTBOX_ROW(c) (IS_ROW_OF(1, c) || IS_ROW_OF(2, c) || IS_ROW_OF(3, c) || IS_ROW_OF(4, c))

#define BLOCKS_STREAM(s) (s == FALLING_BACK || \
  (s == DROPPING && MUTATION != SEND_BEFORE_DROP_COMMIT) || \
  (s == RECOVERED && MUTATION != STREAM_NOT_BLOCKED && \
   !(MUTATION == REROUTING_UNBLOCKS && L.knows_split)))
#define IS_SENDABLE(s) (s == DECIDED || \
  (s == FALLING_BACK && MUTATION == SEND_BEFORE_FALLBACK_COMMIT) || \
  (s == PREPARED && ((L.unstored_keys[p] & ~r) == 0 || MUTATION == DIVIDE_WITHOUT_FALLBACK)))
#define FIRST_KEY(keys) (keys == BOTH -> LEFT : keys)

inline copy_request(from, to) {
  to.sender = from.sender; to.epoch = from.epoch; to.range = from.range;
  to.is_query = from.is_query; to.position = from.position;
  to.after_position = from.after_position; to.commit = from.commit
}

inline clear_position(source, x) {
  source.state[x] = EMPTY; source.commit[x] = 0; source.unstored_keys[x] = 0
}

inline accept_commit(first_state) {
  L.last_position++;
  L.state[L.last_position] = first_state;
  L.commit[L.last_position] = p;
  L.unstored_keys[L.last_position] = OUTPUTS(p);
  WHEN(first_state == DECIDING, L.lease[p] = ACKNOWLEDGED)
}

inline commit_batch() {
  rows.epoch = L.epoch;
  L.is_epoch_committed = true;
  rows.last_position = L.last_position;
  rows.lease[0] = L.lease[0];
  rows.lease[1] = L.lease[1];
  for (i : 1 .. POSITIONS) {
    if
    :: L.state[i] == PREPARING -> L.state[i] = PREPARED
    :: L.state[i] == DECIDING || L.state[i] == FALLING_BACK -> L.state[i] = DECIDED
    :: L.state[i] == DROPPING && MUTATION == AFTER_RECOVERED_POSITION -> L.state[i] = DROPPED
    :: L.state[i] == DROPPING && MUTATION != AFTER_RECOVERED_POSITION -> clear_position(L, i)
    :: else
    fi;
    rows.state[i] = (IS_UNDECIDED(L.state[i]) -> PREPARED : (L.state[i] == DECIDED -> DECIDED : EMPTY));
    rows.commit[i] = L.commit[i]
  }
}

inline elect_leader() {
  /* No later step reads these of a deposed leader. */
  L.lease[0] = LIVE; L.lease[1] = LIVE; L.last_position = 0;
  for (i : 1 .. POSITIONS) {
    WHEN(L.state[i] == PREPARING || L.state[i] == DECIDING, clear_position(L, i))
  }
  current_leader++;
  l = current_leader;
  L.epoch = rows.epoch + 1;
  L.last_position = rows.last_position;
  L.lease[0] = rows.lease[0];
  L.lease[1] = rows.lease[1];
  for (i : 1 .. POSITIONS) {
    WHEN(rows.state[i] != EMPTY,
         L.state[i] = (rows.state[i] == PREPARED -> RECOVERED : DECIDED);
         L.commit[i] = rows.commit[i];
         L.unstored_keys[i] = OUTPUTS(rows.commit[i]))
  }
}

inline split_destination() {
  is_split = true;
  watermark[1] = watermark[0];
  min_epoch[1] = (MUTATION == SPLIT_LOSES_FENCE -> 0 : min_epoch[0])
}

/* Builds the query or transfer of position p for range r, if the leader may send one. */
inline build_request() {
  is_blocked = false;
  if
  :: L.state[p] == RECOVERED ->
     request.is_query = true;
     is_blocked = (FIRST_KEY(L.unstored_keys[p]) & r) == 0 ||
       (!L.is_epoch_committed && MUTATION != QUERY_BEFORE_EPOCH_COMMIT)
  :: else ->
     is_blocked = !IS_SENDABLE(L.state[p]);
     for (i : 1 .. p - 1) {
       WHEN(L.unstored_keys[i] & r,
            is_blocked = is_blocked || BLOCKS_STREAM(L.state[i]);
            WHEN(L.state[i] == PREPARED || L.state[i] == DECIDED || L.state[i] == DROPPED,
                 request.after_position = i))
     }
  fi;
  request.sender = l; request.epoch = L.epoch; request.position = p; request.commit = L.commit[p];
  request.range = (is_blocked -> 0 : r)
}

inline finish_commit() {
  assert(stored_keys[request.commit] == OUTPUTS(request.commit)); /* the reply is "committed" */
  WHEN(request.sender == current_leader, S.lease[request.commit] = ACKNOWLEDGED);
  clear_position(S, request.position)
}

inline receive_response() {
  if
  :: request.is_query && S.state[request.position] == RECOVERED ->
     if
     :: request.position <= watermark[HALF] -> finish_commit()
     :: else -> S.state[request.position] = DROPPING
     fi
  :: !request.is_query && S.state[request.position] != EMPTY ->
     S.unstored_keys[request.position] = S.unstored_keys[request.position] & ~request.range;
     WHEN(S.unstored_keys[request.position] == 0, finish_commit())
  :: else
  fi
}

#define HAS_RANGE (is_split == (request.range != BOTH))
#define IS_FENCED (request.epoch < min_epoch[HALF])

inline execute_query(is_committed) {
  is_accepted = (HAS_RANGE || MUTATION == QUERY_IGNORES_RANGE) &&
    (!IS_FENCED || MUTATION == QUERY_IGNORES_FENCE);
  WHEN(is_accepted && is_committed && !IS_FENCED, min_epoch[HALF] = request.epoch)
}

inline execute_transfer() {
  is_accepted = HAS_RANGE && (!IS_FENCED || MUTATION == TRANSFER_IGNORES_FENCE ||
    (MUTATION == DUPLICATE_IGNORES_FENCE && request.position <= watermark[HALF]));
  WHEN(is_accepted && request.after_position > watermark[HALF],
       is_accepted = false;
       i = S.state[request.after_position]; /* the sender must be able to fill the gap */
       assert(i == PREPARED || i == FALLING_BACK || i == DECIDED));
  WHEN(is_accepted && request.position > watermark[HALF],
       watermark[HALF] = request.position;
       assert((stored_keys[request.commit] & request.range) == 0);
       stored_keys[request.commit] =
         stored_keys[request.commit] | (OUTPUTS(request.commit) & request.range))
}

inline execute_request() {
  if
  :: request.is_query -> execute_query(true)
  :: else -> execute_transfer()
  fi
}

inline check_invariants() {
  for (i : 0 .. 1) {
    if
    :: rows.lease[i] == ACKNOWLEDGED -> assert(stored_keys[i] == OUTPUTS(i) || HAS_OUTBOX_ROW(i))
    :: rows.lease[i] == LIVE && HAS_PREPARE(rows, i) ->
       assert(stored_keys[i] == OUTPUTS(i) || stored_keys[i] == 0)
    :: else -> assert(stored_keys[i] == 0)
    fi
  }
}

inline clear_parameters() {
  l = 0; p = 0; r = 0;
  request.sender = 0; request.epoch = 0; request.range = 0; request.is_query = false;
  request.position = 0; request.after_position = 0; request.commit = 0
}

#define STEP(guard, action) d_step { (guard) -> action; skip }
#define CHOOSE(variable, maximum) do :: variable < (maximum) -> variable++ :: break od
#define CAN_COMMIT (p < 2 && L.lease[p] == LIVE && L.last_position < POSITIONS && \
  (!HAS_PREPARE(L, p) || MUTATION == RETRY_DOES_NOT_WAIT))

inline run_leader_step() {
  l = current_leader;
  CHOOSE(p, POSITIONS);
  if
  :: STEP(CAN_COMMIT, accept_commit(PREPARING))
  :: STEP(CAN_COMMIT, accept_commit(DECIDING))
  :: STEP(p < 2 && L.lease[p] == LIVE && (!HAS_PREPARE(L, p) || MUTATION == NACK_DOES_NOT_WAIT),
          L.lease[p] = REVOKED)
  :: STEP(L.state[p] == PREPARED, L.state[p] = FALLING_BACK; L.lease[L.commit[p]] = ACKNOWLEDGED)
  :: STEP(p == 0, commit_batch())
  :: STEP(p == 0 && l + 1 < LEADERS, elect_leader())
  :: else
  fi
}

inline deliver_request() {
  if
  :: STEP(request.range != 0, execute_request(); WHEN(is_accepted, receive_response()))
  :: STEP(request.range != 0, execute_request())
  :: STEP(request.range != 0 && REPEATS && repeated_request.range == 0,
          copy_request(request, repeated_request))
  :: STEP(request.range != 0 && request.is_query && MUTATION == ANSWER_BEFORE_COMMIT,
          execute_query(false); WHEN(is_accepted, receive_response()))
  :: else
  fi
}

inline run_network_step() {
  CHOOSE(l, current_leader);
  CHOOSE(p, POSITIONS);
  if
  :: !L.knows_split -> r = BOTH
  :: L.knows_split -> r = LEFT
  :: L.knows_split -> r = RIGHT
  fi;
  if
  :: STEP(L.unstored_keys[p] & r, build_request())
  :: STEP(p == 0 && l == 0, copy_request(repeated_request, request))
  :: STEP(p == 0 && is_split, L.knows_split = true)
  :: STEP(p == 0 && !is_split && SPLITS, split_destination())
  :: else
  fi;
  deliver_request()
}

active proctype shards() {
  do
  :: atomic {
       if
       :: run_leader_step()
       :: run_network_step()
       fi;
       skip;
       d_step { check_invariants(); clear_parameters() }
     }
  od
}
