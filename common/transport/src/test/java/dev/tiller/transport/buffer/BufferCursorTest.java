package dev.tiller.transport.buffer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import java.util.HexFormat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BufferCursorTest {
  private final BufferTracker tracker = new BufferTracker();
  private final BufferWriter writer = new BufferWriter();
  private final BufferReader reader = new BufferReader();

  @BeforeEach
  void installTracker() {
    BufferTracker.setCurrent(tracker);
  }

  @AfterEach
  void checkForLeaks() {
    BufferTracker.setCurrent(null);
    writer.discard();
    assertThat(tracker.getUnreleasedCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 127, 128, 1L << 35, -1, Long.MIN_VALUE, Long.MAX_VALUE})
  void valuesSurviveGrowth(long value) {
    StringValue message = StringValue.of("value " + value);
    ByteString bytes = message.toByteString();
    for (int index = 0; index < 100; index++) {
      writer.writeVarlong(value);
      writer.writeLong(value);
      writer.writeMessage(message);
      writer.writeBytes(bytes);
    }
    reader.reset(writer.getWritten());
    for (int index = 0; index < 100; index++) {
      assertThat(reader.readVarlong()).isEqualTo(value);
      assertThat(reader.readLong()).isEqualTo(value);
      assertThat(reader.readMessage(StringValue.parser(), bytes.size())).isEqualTo(message);
      assertThat(reader.readByteString(bytes.size())).isEqualTo(bytes);
    }
    assertThat(reader.hasRemaining()).isFalse();
  }

  @Test
  void writerCopiesItsOwnBytesWhileGrowing() {
    writer.writeLong(7);
    while (writer.getPosition() < 4096) {
      writer.writeBytes(writer.getWritten());
    }
    assertThat(writer.getBuffer().getLong(4088)).isEqualTo(7);
  }

  @Test
  void smallBufferAfterLargeOnePinsLittleMemory() {
    writer.reserveBytes(100_000);
    writer.finish().release();
    writer.writeInt(5);
    SharedBuffer buffer = writer.finish();
    assertThat(buffer.getInt(0)).isEqualTo(5);
    assertThat(buffer.getPinnedBytes()).isLessThanOrEqualTo(256);
    buffer.release();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "80", "0561", "8080808008", "ffffffffffffffffffff01"})
  void malformedLengthIsRefused(String hex) {
    reader.reset(SharedBuffer.wrap(HexFormat.of().parseHex(hex)));
    assertThatThrownBy(() -> reader.readSlice(reader.readVarint()))
        .isInstanceOf(MalformedBufferException.class);
  }
}
