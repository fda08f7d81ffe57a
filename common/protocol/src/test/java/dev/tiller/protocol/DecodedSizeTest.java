package dev.tiller.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Subscribe;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecodedSizeTest {
  private static final DecodedSize.Schema MESSAGE =
      new DecodedSize.Schema(OutgoingMessage.getDescriptor());

  @Test
  void countsObjectsAndStringsButNotAliasedBytes() throws InvalidProtocolBufferException {
    OutgoingMessage.Builder message =
        OutgoingMessage.newBuilder().setRouteKey(1).setBody(ByteString.copyFrom(new byte[5000]));
    message.addHeadersBuilder().setName("n").setValue("v".repeat(999));

    DecodedSize size = MESSAGE.measureMessage(message.build().toByteString());

    assertThat(size.getObjectCount()).isEqualTo(4);
    assertThat(size.getHeapBytes()).isEqualTo(4 * 48 + 1000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, Long.MAX_VALUE})
  void countsTheElementsOfAPackedList(long token) throws InvalidProtocolBufferException {
    Subscribe request =
        Subscribe.newBuilder().addAllHeldTokens(Collections.nCopies(1000, token)).build();

    DecodedSize size =
        new DecodedSize.Schema(Subscribe.getDescriptor()).measureMessage(request.toByteString());

    assertThat(size.getHeapBytes()).isBetween(12_000L, 12_100L);
  }

  /** The fields are number 15, and the key as a number. */
  @ParameterizedTest
  @ValueSource(strings = {"7800", "1000"})
  void countsUnknownFields(String hex) throws InvalidProtocolBufferException {
    assertThat(MESSAGE.measureMessage(ByteString.fromHex(hex)).getHeapBytes()).isGreaterThan(300);
  }

  /** They are a group, its end, a truncated key, and a header with a negative length. */
  @ParameterizedTest
  @ValueSource(strings = {"7b7c", "7c", "120500", "22ffffffff0f"})
  void refusesMalformedInput(String hex) {
    assertThatThrownBy(() -> MESSAGE.measureMessage(ByteString.fromHex(hex)))
        .isInstanceOf(InvalidProtocolBufferException.class);
  }
}
