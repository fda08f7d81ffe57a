package dev.tiller.client;

import static dev.tiller.client.ScriptedCluster.QUEUE_B;
import static dev.tiller.client.ScriptedCluster.SEND_BUFFER_BYTES;
import static dev.tiller.protocol.packed.RequestType.SEND;
import static dev.tiller.protocol.wire.Request.BodyCase.LOOKUP_QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueueDescriptor;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.PackedForms;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A send that is refused or blocked affects no send to another queue. */
class SendIsolationTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final Producer producer = cluster.client.openProducer();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suppliedSequencesBeforeAForbiddenOneAreSaved(boolean losesFirstResponse) {
    var opened = cluster.client.openProducerAsync("outbox");
    cluster.loop.runUntilIdle();
    var permitted = opened.getNow(null).send(1, createMessage("a"));
    var forbidden = opened.getNow(null).send(2, createMessage("b"));
    if (losesFirstResponse) {
      cluster.resetConnections();
    }

    refuseQueueB();

    assertThat(cluster.getErrorCode(permitted)).isNull();
    assertThat(permitted).isCompleted();
    assertThat(cluster.getErrorCode(forbidden))
        .isEqualTo(losesFirstResponse ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void sendsThatAlternateWithForbiddenOnesShareARequest() {
    List<CompletableFuture<SendReceipt>> permitted = new ArrayList<>();
    List<CompletableFuture<SendReceipt>> forbidden = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      permitted.add(producer.send(createMessage("a")));
      forbidden.add(producer.send(createMessage("b")));
    }

    int roundCount = refuseQueueB();

    assertThat(permitted).allMatch(send -> send.isDone() && !send.isCompletedExceptionally());
    assertThat(forbidden).map(cluster::getErrorCode).containsOnly(ErrorCode.PERMISSION_DENIED);
    assertThat(roundCount).isLessThan(10);
  }

  @Test
  void pendingLookupDelaysOnlyTheSendsToItsQueue() {
    producer.send(createMessage("a"));
    cluster.acceptCall(cluster.takeCall(SEND));
    cluster.manualLookups = true;
    producer.send("b", "k", new byte[] {'1'});
    var cached = producer.send(createMessage("a"));
    producer.send("b", "k", new byte[] {'2'});

    cluster.acceptCall(cluster.takeCall(SEND));
    assertThat(cached).isCompleted();

    cluster.answerCall(
        cluster.takeCall(LOOKUP_QUEUE),
        Response.newBuilder().setQueue(QueueDescriptor.newBuilder().setQueueId(QUEUE_B)));
    assertThat(
            ScriptedCluster.getBodies(
                PackedForms.unpackSend(cluster.takeCall(SEND)).getMessagesList()))
        .containsExactly("1", "2");
  }

  @Test
  void blockedProducerLeavesAnotherRoomForALargeMessage() {
    CompletableFuture<SendReceipt> blocked;
    do {
      blocked = producer.send("a", "k", new byte[4000]);
    } while (!blocked.isDone());

    var large = cluster.client.openProducer().send("c", "k", new byte[SEND_BUFFER_BYTES / 32]);

    assertThat(cluster.getErrorCode(large)).isNull();
  }

  /** Answers all sends as a shard does that forbids queue b, and returns the round trips. */
  private int refuseQueueB() {
    int roundCount = 0;
    for (List<Call> calls = cluster.takeCalls(SEND);
        !calls.isEmpty();
        calls = cluster.takeCalls(SEND)) {
      assertThat(++roundCount).isLessThan(1000);
      boolean refused = false;
      for (Call call : calls) {
        if (PackedForms.unpackSend(call).getMessagesList().stream()
            .anyMatch(message -> RouteKeys.getQueueId(message.getRouteKey()) == QUEUE_B)) {
          refused = true;
          cluster.refuseCall(call, FailureCode.PERMISSION_DENIED);
        } else if (refused) {
          cluster.refuseCall(call, FailureCode.SEQUENCE_GAP);
        } else {
          cluster.acceptCall(call);
        }
      }
    }
    return roundCount;
  }

  private static Message createMessage(String queue) {
    return Message.of(queue, "k", new byte[0]);
  }
}
