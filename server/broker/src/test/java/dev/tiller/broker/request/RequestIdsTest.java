package dev.tiller.broker.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.packed.FrameItems;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.SubscriptionUpdate;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Send;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestIdsTest {
  @Test
  void refusedFrameYieldsEveryIdAndKeepsItsCreditUpdates() {
    RequestBody update = new SubscriptionUpdate(1, 0, 5, 0, 0, false);
    RequestBody send =
        PackedForms.packSend(Send.newBuilder().addMessages(OutgoingMessage.getDefaultInstance()));
    ByteString frame =
        PackedForms.encodeFrame(
            writer -> {
              FrameItems.writeRequest(writer, 7, 0, send);
              FrameItems.writeRequest(writer, 0, 3, update);
              FrameItems.writeRequest(
                  writer, Long.MAX_VALUE, 0, ProtobufRequest.of(Request.newBuilder()));
            });
    List<Long> requestIds = new ArrayList<>();

    SharedBuffer remainder = RequestIds.extractIds(SharedBuffer.copyOf(frame), requestIds::add);

    assertThat(requestIds).containsExactly(7L, Long.MAX_VALUE);
    assertThat(remainder.copyToByteString())
        .isEqualTo(
            PackedForms.encodeFrame(writer -> FrameItems.writeRequest(writer, 0, 3, update)));
    remainder.release();
  }
}
