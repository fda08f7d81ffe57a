/*
 * A backup cut by a logical clock. Run it with testing/model/run.
 *
 * Every request and response between shards carries its sender's cut number, and the receiver raises
 * its own. A shard's cut is its state before the first batch with the raised number.
 *
 * One source has two inputs. Input 0 is prepared, with output 0 for destination 0. Input 1 goes through
 * the outbox, with output 1 for destination 0 and the held output 2 for destination 1. The source has
 * an open batch, which FAILOVERS may lose. Requests stay deliverable, also those of earlier epochs.
 *
 * Checked, once all three shards have a cut: ordinary recovery from the cuts stores each output of
 * a committed input once and no other; no watermark or fence is ahead of the source; a consumed output's
 * commit is complete; and each commit that was answered before the backup began is included.
 * There are no splits, skipped queues or catalog, and a destination's step is atomic.
 */
#define NONE 0
#define TRANSFER_WITHOUT_NUMBER 1
#define ACK_WITHOUT_NUMBER 2
#define QUERY_WITHOUT_NUMBER 3
#define WATERMARK_WITHOUT_NUMBER 4
#define RELEASE_WITHOUT_NUMBER 5
#define CUT_AFTER_BATCH 6

#define LEASED 0
#define PREPARED 1
#define ACKED 2
#define EPOCHS (FAILOVERS + 1)
#define DESTINATION(o) (o == 2 -> 1 : 0)
#define NUMBER(number, mutation) (MUTATION == mutation -> 0 : number)
#define WHEN(condition, action) if :: (condition) -> action :: else -> skip fi

typedef Source {
  bit number;
  byte epoch;
  byte prepare_epoch;
  byte last_position;
  byte status[2];
  byte position[3] /* of the output's outbox or prepare row, or 0 */
}
typedef Destination { bit number; byte watermark; byte min_epoch; byte stored_count[3]; bool is_consumed }
typedef Message { byte position; byte output; bit number; bool is_present }

Source open_batch, durable, source_cut;
Destination destinations[2], cuts[2];
Message transfers[2 * EPOCHS], acks[2], queries[EPOCHS], watermark_response, release;
bool is_started;
bool is_required[2]; /* the commit was answered before any shard had the number */
hidden byte is_committed[2];
byte failover_count;
hidden byte i;

inline copy_source(to, from) {
  to.number = from.number; to.epoch = from.epoch; to.prepare_epoch = from.prepare_epoch;
  to.last_position = from.last_position; to.status[0] = from.status[0]; to.status[1] = from.status[1];
  for (i : 0 .. 2) { to.position[i] = from.position[i] }
}
inline copy_destination(d) {
  cuts[d].watermark = destinations[d].watermark; cuts[d].min_epoch = destinations[d].min_epoch;
  cuts[d].is_consumed = destinations[d].is_consumed;
  for (i : 0 .. 2) { cuts[d].stored_count[i] = destinations[d].stored_count[i] }
}
inline set_message(message, new_position, new_output, new_number) {
  message.position = new_position; message.output = new_output; message.number = new_number;
  message.is_present = true
}
inline clear_message(message) { set_message(message, 0, 0, 0); message.is_present = false }

#define HAS_ALL_CUTS (durable.number && destinations[0].number && destinations[1].number)
inline check_cuts() {
  if
  :: HAS_ALL_CUTS ->
     is_committed[0] = source_cut.status[0] == ACKED ||
       (source_cut.status[0] == PREPARED && source_cut.position[0] <= cuts[0].watermark);
     is_committed[1] = source_cut.status[1] == ACKED;
     for (i : 0 .. 2) {
       assert(cuts[DESTINATION(i)].stored_count[i] +
              (source_cut.status[i > 0] == ACKED && source_cut.position[i] > cuts[DESTINATION(i)].watermark) ==
              is_committed[i > 0])
     }
     for (i : 0 .. 1) {
       assert(cuts[i].watermark <= source_cut.last_position && cuts[i].min_epoch <= source_cut.epoch);
       assert(!is_required[i] || is_committed[i])
     }
     assert(!cuts[1].is_consumed || cuts[0].stored_count[1] == 1)
  :: else -> skip
  fi;
  /* Merges states that differ only in requests that have no further effect. */
  for (i : 0 .. EPOCHS - 1) {
    WHEN(i < destinations[0].min_epoch, clear_message(transfers[2 * i]); clear_message(queries[i]));
    WHEN(i < open_batch.epoch && transfers[2 * i].position <= destinations[0].watermark &&
         transfers[2 * i].number <= destinations[0].number, clear_message(transfers[2 * i]));
    WHEN(i < open_batch.epoch && transfers[2 * i + 1].position <= destinations[1].watermark &&
         transfers[2 * i + 1].number <= destinations[1].number, clear_message(transfers[2 * i + 1]))
  }
  WHEN(destinations[1].is_consumed && release.number <= destinations[1].number, clear_message(release))
}

#define STEP(guard, action) d_step { !HAS_ALL_CUTS && (guard) -> action; check_cuts() }
#define RAISE_SOURCE(message) open_batch.number = open_batch.number | message.number
#define AT_DESTINATION(d, received_number, action) \
  if \
  :: received_number > destinations[d].number && MUTATION != CUT_AFTER_BATCH -> \
     copy_destination(d); destinations[d].number = 1; action \
  :: received_number > destinations[d].number && MUTATION == CUT_AFTER_BATCH -> \
     destinations[d].number = 1; action; copy_destination(d) \
  :: else -> action \
  fi

#define IS_RECOVERED(rows) (rows.status[0] == PREPARED && rows.prepare_epoch < open_batch.epoch)
#define PRECEDES(rows, a, b) (rows.position[a] > 0 && rows.position[a] < open_batch.position[b])
#define CAN_SEND(o) (open_batch.position[o] > 0 && open_batch.position[o] == durable.position[o] && \
  (o != 0 || (open_batch.status[0] == durable.status[0] && !IS_RECOVERED(durable))) && \
  (o == 2 || !PRECEDES(open_batch, (o == 0 -> 1 : 0), o)) && \
  (o != 1 || !(IS_RECOVERED(durable) && PRECEDES(durable, 0, 1))))
#define SEND_TRANSFER(o) STEP(CAN_SEND(o), set_message(transfers[2 * open_batch.epoch + DESTINATION(o)], \
  open_batch.position[o], o, NUMBER(open_batch.number, TRANSFER_WITHOUT_NUMBER)))

inline store_transfer(e, d) {
  WHEN(transfers[2 * e + d].position > destinations[d].watermark,
       destinations[d].watermark = transfers[2 * e + d].position;
       destinations[d].stored_count[transfers[2 * e + d].output]++);
  WHEN(e == open_batch.epoch, set_message(acks[d], transfers[2 * e + d].position,
       transfers[2 * e + d].output, NUMBER(destinations[d].number, ACK_WITHOUT_NUMBER)))
}
inline answer_query(e) {
  destinations[0].min_epoch = e;
  WHEN(e == open_batch.epoch, set_message(watermark_response, destinations[0].watermark, 0,
       NUMBER(destinations[0].number, WATERMARK_WITHOUT_NUMBER)))
}
inline receive_ack(d) {
  RAISE_SOURCE(acks[d]);
  WHEN(open_batch.position[acks[d].output] == acks[d].position,
       open_batch.position[acks[d].output] = 0;
       WHEN(acks[d].output == 0, open_batch.status[0] = ACKED; is_required[0] = is_required[0] | !is_started);
       WHEN(acks[d].output > 0 && open_batch.position[1] + open_batch.position[2] == 0, is_required[1] = is_required[1] | !is_started));
  clear_message(acks[d])
}
#define RECEIVE_TRANSFER(e, d) STEP(transfers[2 * e + d].is_present && e >= destinations[d].min_epoch, \
  AT_DESTINATION(d, transfers[2 * e + d].number, store_transfer(e, d)))
#define RECEIVE_QUERY(e) STEP(queries[e].is_present && e >= destinations[0].min_epoch, \
  AT_DESTINATION(0, queries[e].number, answer_query(e)))

active proctype cluster() {
  do
  :: HAS_ALL_CUTS -> break
  :: STEP(true, is_started = true; open_batch.number = 1)
  :: STEP(true, is_started = true; AT_DESTINATION(0, 1, skip))
  :: STEP(true, is_started = true; AT_DESTINATION(1, 1, skip))
  :: STEP(open_batch.status[0] == LEASED && durable.status[0] == LEASED,
          open_batch.status[0] = PREPARED; open_batch.prepare_epoch = open_batch.epoch;
          open_batch.last_position++; open_batch.position[0] = open_batch.last_position)
  :: STEP(open_batch.status[0] == PREPARED && !IS_RECOVERED(open_batch), open_batch.status[0] = ACKED)
  :: STEP(open_batch.status[1] == LEASED,
          open_batch.status[1] = ACKED; open_batch.position[1] = open_batch.last_position + 1;
          open_batch.position[2] = open_batch.last_position + 2; open_batch.last_position = open_batch.position[2])
  :: STEP(true, WHEN(open_batch.number > durable.number, copy_source(source_cut, durable));
          copy_source(durable, open_batch))
  :: STEP(failover_count < FAILOVERS, failover_count++; copy_source(open_batch, durable); open_batch.epoch++;
          clear_message(acks[0]); clear_message(acks[1]); clear_message(watermark_response))
  :: SEND_TRANSFER(0)
  :: SEND_TRANSFER(1)
  :: SEND_TRANSFER(2)
  :: RECEIVE_TRANSFER(0, 0)
  :: RECEIVE_TRANSFER(0, 1)
  :: RECEIVE_TRANSFER(1, 0)
  :: RECEIVE_TRANSFER(1, 1)
  :: RECEIVE_QUERY(1)
#if FAILOVERS > 1
  :: RECEIVE_TRANSFER(2, 0)
  :: RECEIVE_TRANSFER(2, 1)
  :: RECEIVE_QUERY(2)
#endif
  :: STEP(acks[0].is_present, receive_ack(0))
  :: STEP(acks[1].is_present, receive_ack(1))
  :: STEP(IS_RECOVERED(open_batch) && durable.epoch == open_batch.epoch,
          set_message(queries[open_batch.epoch], 0, 0, NUMBER(open_batch.number, QUERY_WITHOUT_NUMBER)))
  :: STEP(watermark_response.is_present && IS_RECOVERED(open_batch), RAISE_SOURCE(watermark_response);
          open_batch.status[0] = (open_batch.position[0] <= watermark_response.position -> ACKED : LEASED);
          open_batch.position[0] = 0; clear_message(watermark_response))
  :: STEP(durable.status[1] == ACKED && open_batch.position[1] + open_batch.position[2] == 0,
          set_message(release, 0, 0, NUMBER(open_batch.number, RELEASE_WITHOUT_NUMBER)))
  :: STEP(release.is_present, AT_DESTINATION(1, release.number, destinations[1].is_consumed = true))
  od
}
