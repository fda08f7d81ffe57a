package dev.tiller.replication.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.Mutator;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.mutation.MutationDecoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.shard.mutation.RecentBatches;
import dev.tiller.shard.mutation.Split;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MutationDecoderTest {
  private static final Split SPLIT = new Split(9, List.of(-5L, 1L << 40));
  private static final RowKey KEY = new RowKey(3, -1, ByteString.copyFromUtf8("suffix"));
  private static final ByteString VALUE = ByteString.copyFromUtf8("x".repeat(200));

  private final BufferStack buffers = new BufferStack(new BufferMemory(1));

  @Test
  void splitEntryDecodesFromASliceOfHeapOrDirectMemory() {
    ByteString payload = createPayload();
    byte[] padded = VALUE.concat(payload).concat(VALUE).toByteArray();
    SharedBuffer direct = SharedBuffer.allocate(padded.length);
    direct.putBytes(0, padded, 0, padded.length);

    for (SharedBuffer frame : List.of(SharedBuffer.wrap(padded), direct)) {
      MutationDecoder decoder =
          new MutationDecoder().reset(frame.slice(VALUE.size(), payload.size()));
      Payloads.applyMutations(buffers, decoder);

      assertThat(decoder.getSplit()).isEqualTo(SPLIT);
      assertThat(buffers.findRow(Payloads.encodeKey(KEY)).copyValue()).isEqualTo(VALUE);
      buffers.releaseBuffer(buffers.freezeBuffer());
    }
    direct.release();
  }

  @Test
  void splitEntryOfFormat1Decodes() {
    MutationDecoder decoder = createDecoder(createFormat1Payload());
    Payloads.applyMutations(buffers, decoder);

    assertThat(decoder.getSplit()).isEqualTo(new Split(9, List.of(1L << 40)));
    assertThat(buffers.findRow(Payloads.encodeKey(KEY)).copyValue()).isEqualTo(VALUE);
  }

  @ParameterizedTest
  @MethodSource("createPayloads")
  void fuzzedPayloadIsAppliedWithinItsSizeOrReportedAsCorrupt(ByteString original) {
    Random random = new Random(1);
    int rejectedCount = 0;
    for (int run = 0; run < 20_000; run++) {
      rejectedCount += tryApplyPayload(Mutator.mutateBytes(original, random)) ? 0 : 1;
    }
    assertThat(rejectedCount).isBetween(2000, 18_000);
  }

  static List<ByteString> createPayloads() {
    return List.of(createPayload(), createFormat1Payload());
  }

  /** Returns false if {@code payload} is malformed. */
  boolean tryApplyPayload(ByteString payload) {
    boolean applied = true;
    try {
      CommittedEntryBuffer held = new CommittedEntryBuffer(buffers, new BufferMemory(1));
      held.addEntry(1, SharedBuffer.copyOf(payload), 0);
      held.applyEntries();
    } catch (MalformedBufferException e) {
      applied = false;
    }
    WriteBuffer buffer = buffers.freezeBuffer();
    CheckpointBatch batch = new CheckpointBatch();
    buffer.addToBatch(batch);
    buffers.releaseBuffer(buffer);
    assertThat(batch.getSizeBytes()).isLessThanOrEqualTo(payload.size());
    return applied;
  }

  private static ByteString createFormat1Payload() {
    String split = "02" + "00000009" + "0000010000000000";
    String mutation = "01" + "000f" + "037fffffffffffffff737566666978" + "c801";
    return ByteString.fromHex(split + mutation).concat(VALUE);
  }

  private static ByteString createPayload() {
    RecentBatches batches = new RecentBatches(1);
    Payloads.addMutation(batches, MutationType.INSERT, KEY, VALUE);
    Payloads.addMutation(batches, MutationType.PUT, RowKey.of(1, 5), ByteString.EMPTY);
    Payloads.addMutation(
        batches, MutationType.DELETE, RowKey.of(RowKey.FIRST_LIST_TABLE - 1, 6), ByteString.EMPTY);
    return Payloads.takePayload(batches, SPLIT).copyToByteString();
  }

  private static MutationDecoder createDecoder(ByteString payload) {
    return new MutationDecoder().reset(SharedBuffer.copyOf(payload));
  }
}
