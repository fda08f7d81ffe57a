package dev.tiller.replication.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.replication.fixture.Mutator;
import dev.tiller.shard.RowKey;
import dev.tiller.storage.CorruptionException;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MutationDecoderTest {
  private static final Split SPLIT = new Split(9, List.of(-5L, 1L << 40));
  private static final RowKey KEY = new RowKey(3, -1, ByteString.copyFromUtf8("suffix"));
  private static final ByteString VALUE = ByteString.copyFromUtf8("x".repeat(200));

  private final BufferStack buffers = new BufferStack(new BufferMemory(1));

  @Test
  void payloadDecodesFromAnyKindOfByteString() {
    ByteString payload = createPayload();
    ByteString slice = ByteString.copyFrom(VALUE.concat(payload).toByteArray()).substring(200);
    ByteString rope = payload.substring(0, 130).concat(payload.substring(130));
    ByteBuffer direct = ByteBuffer.allocateDirect(payload.size()).put(0, payload.toByteArray());

    for (ByteString encoded : List.of(slice, rope, UnsafeByteOperations.unsafeWrap(direct))) {
      MutationDecoder decoder = new MutationDecoder(encoded);
      buffers.applyMutations(decoder);

      assertThat(decoder.getSplit()).isEqualTo(SPLIT);
      assertThat(buffers.findRow(KEY)).isEqualTo(new BufferedRow(VALUE));
      buffers.releaseBuffer(buffers.freezeBuffer());
    }
  }

  @Test
  void splitEntryOfFormat1Decodes() {
    String split = "02" + "00000009" + "0000010000000000";
    MutationEncoder encoder = new MutationEncoder();
    encoder.addMutation(MutationType.INSERT, KEY, VALUE);
    ByteString mutations = encoder.finishPayload(null).substring(1);

    MutationDecoder decoder = new MutationDecoder(ByteString.fromHex(split).concat(mutations));
    buffers.applyMutations(decoder);

    assertThat(decoder.getSplit()).isEqualTo(new Split(9, List.of(1L << 40)));
    assertThat(buffers.findRow(KEY)).isEqualTo(new BufferedRow(VALUE));
  }

  @Test
  void fuzzedPayloadIsAppliedWithinItsSizeOrReportedAsCorrupt() {
    Random random = new Random(1);
    int rejectedCount = 0;
    for (int run = 0; run < 20_000; run++) {
      ByteString payload = Mutator.mutateBytes(createPayload(), random);
      try {
        buffers.applyMutations(new MutationDecoder(payload));
      } catch (CorruptionException e) {
        rejectedCount++;
      }
      WriteBuffer buffer = buffers.freezeBuffer();
      CheckpointBatch batch = new CheckpointBatch();
      buffer.addToBatch(batch);
      buffers.releaseBuffer(buffer);
      assertThat(batch.getSizeBytes()).isLessThanOrEqualTo(payload.size());
    }
    assertThat(rejectedCount).isBetween(2000, 18_000);
  }

  private static ByteString createPayload() {
    MutationEncoder encoder = new MutationEncoder();
    encoder.addMutation(MutationType.INSERT, KEY, VALUE);
    encoder.addMutation(MutationType.PUT, RowKey.of(1, 5), ByteString.EMPTY);
    encoder.addMutation(MutationType.DELETE, RowKey.of(RowKey.MAX_TABLE, 6), ByteString.EMPTY);
    return encoder.finishPayload(SPLIT);
  }
}
