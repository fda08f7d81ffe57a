package dev.tiller.protocol.packed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.LeaseHandle;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.MalformedBufferException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitViewTest {
  private static final CommitView COMMIT =
      new CommitView(
          List.of(createOutput(7, -1), createOutput(RouteKeys.MISSING_QUEUE_ID, -2)),
          LeaseView.copyOf(LeaseHandle.getDefaultInstance()),
          0,
          1,
          false,
          false,
          null);

  @Test
  void nameSetsOnlyTheQueueIdOfItsOutput() {
    CommitView resolved = encodeAndDecode(List.of("", "orders")).resolveQueueNames(String::length);

    assertThat(resolved.hasQueueNames()).isFalse();
    assertThat(resolved.outputs())
        .map(MessageView::routeKey)
        .containsExactly(RouteKeys.ofHash(7, -1), RouteKeys.ofHash(6, -2));
  }

  @Test
  void wrongNameCountOrLengthIsMalformed() {
    String longName = "a".repeat(Limits.MAX_NAME_LENGTH + 1);
    for (List<String> names :
        List.of(List.of("a"), List.of("a", "b", "c"), List.of("a", longName))) {
      assertThatThrownBy(() -> encodeAndDecode(names)).isInstanceOf(MalformedBufferException.class);
    }
  }

  private static CommitView encodeAndDecode(List<String> names) {
    CommitView commit = COMMIT.withQueueNames(names);
    BufferWriter writer = BufferWriter.createOnHeap();
    commit.writeTo(writer);
    assertThat((long) writer.getPosition()).isEqualTo(commit.getSizeBytes());
    return CommitView.readFrom(new BufferReader().reset(writer.finish()));
  }

  private static MessageView createOutput(int queueId, int hash) {
    return MessageView.copyOf(
        OutgoingMessage.newBuilder().setRouteKey(RouteKeys.ofHash(queueId, hash)).build());
  }
}
