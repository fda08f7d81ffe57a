package dev.tiller.queue.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.queue.rows.SessionRow;
import dev.tiller.queue.rows.ShardRow;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.CounterClock;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.Row;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowRewriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueueRowRewriterTest {
  private static final long CREATED_AT_MS = 1_800_000_000_000L;
  private static final long RESTORED_AT_MS = CREATED_AT_MS + 60_000;
  private static final long CLOCK_VALUE = CounterClock.getValue(RESTORED_AT_MS);
  private static final RowKey SHARD_KEY = ShardMetadata.getRowKey(100);

  private final RowRewriter rewriter =
      new QueueRowRewriter(
          new KeyRange(100, 200), new RowRewriter.Parameters(CREATED_AT_MS, RESTORED_AT_MS, 7, 8));

  @Test
  void counterThatWasAheadOfTheClockKeepsItsLead() throws InvalidProtocolBufferException {
    long lead = 1L << 40;
    ShardRow stored =
        ShardRow.newBuilder()
            .setNextToken(CounterClock.getValue(CREATED_AT_MS) + lead)
            .setNextNumber(5)
            .setNextOutboxPosition(9)
            .setRollbackEvidence("a lost token")
            .build();

    ShardRow restored =
        ShardRow.parseFrom(rewriter.rewriteRow(new Row(SHARD_KEY, stored.toByteString())).value());

    assertThat(restored.getNextToken()).isGreaterThan(CLOCK_VALUE + lead);
    assertThat(restored.getNextNumber()).isGreaterThan(CLOCK_VALUE);
    assertThat(restored.getMaxDeletedEpoch()).isGreaterThan(CLOCK_VALUE);
    assertThat(restored.getNextOutboxPosition()).isEqualTo(9);
    assertThat(restored.getRollbackEvidence()).isEmpty();
    assertThat(rewriter.createMissingRows()).isEmpty();
  }

  @Test
  void shardWithoutRowsGetsRaisedCountersAndTheSecret() throws InvalidProtocolBufferException {
    List<Row> rows = rewriter.createMissingRows();

    assertThat(rows).map(Row::key).containsExactly(SHARD_KEY);
    ShardRow restored = ShardRow.parseFrom(rows.get(0).value());
    assertThat(restored.getMaxDeletedEpoch()).isGreaterThan(CLOCK_VALUE);
    assertThat(List.of(restored.getSecretHigh(), restored.getSecretLow())).containsExactly(7L, 8L);
  }

  @Test
  void producerOfFormat1KeepsItsSequenceAndTheEpochOfItsLastSend()
      throws InvalidProtocolBufferException {
    SessionRow stored = SessionRow.newBuilder().setEpoch(3).setLastSequence(90).build();
    Row row = new Row(RowKey.of(Tables.NAMED_SESSION, 150), stored.toByteString());

    SessionRow restored = SessionRow.parseFrom(rewriter.rewriteRow(row).value());

    assertThat(restored.getFirstEpoch()).isEqualTo(restored.getEpoch()).isGreaterThan(CLOCK_VALUE);
    assertThat(restored.getLastSequence()).isEqualTo(90);
    assertThat(restored.getLastSendEpochEnd().getEpoch()).isEqualTo(3);
  }

  @Test
  void unknownTableIsCopiedWithoutParsing() {
    Row row = new Row(RowKey.of(RowKey.MAX_TABLE, 150), ByteString.fromHex("ffffff"));

    assertThat(rewriter.rewriteRow(row)).isEqualTo(row);
  }
}
