package dev.tiller.protocol.packed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.wire.MessageOptions;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import org.junit.jupiter.api.Test;

class MessageViewTest {
  private static final OutgoingMessage MESSAGE =
      OutgoingMessage.newBuilder()
          .setRouteKey(7)
          .setKey(ByteString.copyFromUtf8("key"))
          .setBody(ByteString.copyFromUtf8("body"))
          .setDelayMs(Limits.MAX_DELAY_MS)
          .setOptions(MessageOptions.newBuilder().setTtlMs(5).setTimerName("deadline"))
          .build();

  @Test
  void optionsSurviveEncoding() {
    SharedBuffer encoded = encodeMessage(MESSAGE);

    assertThat(MessageView.readFrom(new BufferReader().reset(encoded)).toMessage())
        .isEqualTo(MESSAGE);
    assertThat(MessageView.copyOf(MESSAGE).getSizeBytes()).isEqualTo(encoded.getLength());
  }

  @Test
  void protocol3ParsesOptionsAsAnInvalidDelay() {
    BufferReader reader = new BufferReader().reset(encodeMessage(MESSAGE));

    assertThat(reader.readLong()).isEqualTo(MESSAGE.getRouteKey());
    assertThat(reader.readLong()).isGreaterThan(Limits.MAX_DELAY_MS);
    Fields.readShortSlice(reader);
    assertThat(MessageContent.readFrom(reader).getBody().copyToByteString())
        .isEqualTo(MESSAGE.getBody());
    assertThat(reader.hasRemaining()).isFalse();
  }

  @Test
  void optionsLargerThanTheirFieldAreMalformed() {
    byte[] encoded = encodeMessage(MESSAGE).copyToByteString().toByteArray();
    encoded[Long.BYTES + 2] = 100;

    assertThatThrownBy(
            () -> MessageView.readFrom(new BufferReader().reset(SharedBuffer.wrap(encoded))))
        .isInstanceOf(MalformedBufferException.class);
  }

  private static SharedBuffer encodeMessage(OutgoingMessage message) {
    BufferWriter writer = new BufferWriter();
    MessageView.copyOf(message).writeTo(writer);
    SharedBuffer copy = SharedBuffer.copyOf(writer.getWritten().copyToByteString());
    writer.discard();
    return copy;
  }
}
