package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.PurgeQueue;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.queue.rows.LegacyOutboxRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.RowKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts from the rows that data format 1 has for a decided and an undecided staged commit. */
class LegacyBodyTest {
  private static final long CLEANING_TIME_MS = 2000;

  private final TestCluster cluster = new TestCluster();
  private final TestShard source = cluster.getShard(DISPATCH);
  private final TestShard destination = cluster.getShard(BILLING);

  @BeforeEach
  void writeLegacyRows() {
    destination.setReachable(false);
    cluster.openProducer(DISPATCH).send(1, createMessage(BILLING, "b", ""));
    LegacyOutboxRow.Builder row =
        LegacyOutboxRow.newBuilder().setGroupPosition(1).setAtomicCount(1);
    row.getRecordBuilder().setPosition(1).setMessage(createMessage(BILLING, "b", ""));
    row.getRecordBuilder().getStagedBodyBuilder().setNumber(1);
    source.rows.put(
        Tables.createKey(Tables.OUTBOX, source.range.start(), 1),
        RowCodec.encodeRow(row.build(), ByteString.EMPTY));
    writeBody(1, "decided");
    writeBody(2, "orphan");
    source.failOver();
    cluster.failOver(BILLING);
    cluster.loop.advanceMs(CLEANING_TIME_MS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bodyOfADecidedCommitIsDeliveredAndTheOrphanIsDeleted(boolean queueDeleted) {
    if (queueDeleted) {
      cluster.catalog.deleteQueue(BILLING);
    }
    destination.setReachable(true);
    cluster.loop.advanceMs(CLEANING_TIME_MS);

    int queueId = queueDeleted ? Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID : BILLING;
    TestWorker worker = cluster.subscribeWorker(queueId, 1);
    cluster.failOver(queueId);

    assertThat(worker.drainMessages()).containsExactly("decided");
    assertThat(destination.countRows(Tables.BODY)).isZero();
    assertThat(destination.countRows(Tables.BODY_MARKER)).isZero();
  }

  @Test
  void purgeDeletesTheBody() {
    destination.setReachable(true);
    cluster.loop.advanceMs(CLEANING_TIME_MS);
    assertThat(destination.countRows(Tables.BODY)).isEqualTo(1);

    cluster.callAdmin(
        destination.range.start(),
        ShardAdminRequest.newBuilder().setPurgeQueue(PurgeQueue.getDefaultInstance()));

    assertThat(destination.countRows(Tables.BODY)).isZero();
    assertThat(destination.countRows(Tables.BODY_MARKER)).isZero();
  }

  private void writeBody(long number, String body) {
    RowKey key = Tables.createKey(Tables.BODY, getRouteKey(BILLING, "b"), number);
    destination.rows.put(key, ByteString.copyFromUtf8(body));
    destination.rows.put(
        key.withTable(Tables.BODY_MARKER),
        ByteString.copyFrom(Longs.toByteArray(source.range.start())));
  }
}
