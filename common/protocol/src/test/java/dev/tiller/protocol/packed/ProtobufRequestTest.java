package dev.tiller.protocol.packed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Request;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.SharedBuffer;
import org.junit.jupiter.api.Test;

class ProtobufRequestTest {
  @Test
  void discardsUnknownFields() {
    UnknownFieldSet unknownFields =
        UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    Request request =
        Request.newBuilder().setRenew(Renew.newBuilder().setUnknownFields(unknownFields)).build();

    ProtobufRequest decoded =
        ProtobufRequest.readFrom(
            new BufferReader().reset(SharedBuffer.wrap(request.toByteArray())));

    assertThat(decoded.request())
        .isEqualTo(Request.newBuilder().setRenew(Renew.getDefaultInstance()).build());
  }
}
