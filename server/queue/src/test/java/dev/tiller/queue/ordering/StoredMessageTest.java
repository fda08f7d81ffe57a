package dev.tiller.queue.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.packed.MessageContent;
import dev.tiller.protocol.wire.Header;
import dev.tiller.queue.rows.MessageRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredMessageTest {
  private static final List<Header> HEADERS =
      List.of(Header.newBuilder().setName("name").setValue("value").build());
  private static final ByteString BODY = ByteString.copyFromUtf8("body");

  @ParameterizedTest
  @ValueSource(longs = {0, 4})
  void rowIsReadAsWritten(long arrivalNumber) {
    MessageRow attributes = MessageRow.newBuilder().setArrivalNumber(arrivalNumber).build();
    StoredMessage message =
        new StoredMessage(1, 2, 3, attributes, MessageContent.encode(HEADERS, BODY));

    assertRow(RowEncoderTest.encodeRow(message::writeRow), arrivalNumber);
  }

  @Test
  void rowOfFormat1IsRead() {
    MessageRow.Builder header = MessageRow.newBuilder().setOriginShardId(1).setNumber(2);
    header.setStoredAtMs(3).setArrivalNumber(4).addAllHeaders(HEADERS);

    assertRow(RowCodec.encodeRow(header.build(), BODY), 4);
  }

  private static void assertRow(ByteString value, long expectedArrivalNumber) {
    StoredMessage message = StoredMessage.readRow(SharedBuffer.copyOf(value));
    assertThat(message.originShardId()).isEqualTo(1);
    assertThat(message.number()).isEqualTo(2);
    assertThat(message.storedAtMs()).isEqualTo(3);
    assertThat(message.attributes().getArrivalNumber()).isEqualTo(expectedArrivalNumber);
    assertThat(message.content().copyHeaders()).isEqualTo(HEADERS);
    assertThat(message.content().getBody().copyToByteString()).isEqualTo(BODY);
  }
}
