package dev.tiller.broker.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.protocol.wire.RequestFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestIdsTest {
  @Test
  void refusedFrameYieldsEveryIdAndKeepsItsCreditUpdates() throws InvalidProtocolBufferException {
    RequestFrame.Builder frame = RequestFrame.newBuilder();
    frame.addRequestsBuilder().setRequestId(7).getSendBuilder().addMessagesBuilder().setDelayMs(1);
    frame.addRequestsBuilder().setShardId(3).getUpdateSubscriptionBuilder().setAddedCredit(5);
    frame.addRequestsBuilder().setRequestId(Long.MAX_VALUE).getPingBuilder();
    List<Long> requestIds = new ArrayList<>();

    ByteString remainder = RequestIds.extractIds(frame.build().toByteString(), requestIds::add);

    assertThat(requestIds).containsExactly(7L, Long.MAX_VALUE);
    assertThat(RequestFrame.parseFrom(remainder).getRequestsList())
        .containsExactly(frame.getRequests(1));
  }
}
