package dev.tiller.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.Entry;
import dev.tiller.shard.mutation.MutationEncoder;
import dev.tiller.shard.mutation.MutationType;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoppedBrokerTest {
  @ParameterizedTest
  @CsvSource({"INSERT, false", "PUT, true"})
  void omittedPutIdentifiesAnEntryThatAnEarlierReleaseCompacted(
      MutationType omittedType, boolean expected) {
    BufferWriter writer = BufferWriter.createOnHeap();
    MutationEncoder.beginPayload(writer);
    int splitOffset = MutationEncoder.writeMarkers(writer, 0, null);
    MutationEncoder.writeDescriptor(writer, omittedType, 0, 0, 0);
    SharedBuffer payload = MutationEncoder.finishPayload(writer, splitOffset);

    assertThat(StoppedBroker.omitsPut(new Entry(2, 1, 1).withPayload(payload, 3)))
        .isEqualTo(expected);
  }
}
