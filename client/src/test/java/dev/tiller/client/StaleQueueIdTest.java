package dev.tiller.client;

import static dev.tiller.protocol.packed.RequestType.SEND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.SendResult;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.PackedForms;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client has the ID of a deleted queue, while the controller or the former shard is down. */
class StaleQueueIdTest {
  /** The ID of a later queue, on shard 2. */
  private static final int NEW_QUEUE_ID = ScriptedCluster.QUEUE_C + 1;

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final List<String> storedBodies = new ArrayList<>();
  private Producer producer = cluster.client.openProducer();
  private boolean isFormerShardDown;

  @BeforeEach
  void cacheQueueIds() {
    sendText("a", "");
    sendText("b", "");
    serveSends(10);
    storedBodies.clear();
  }

  @Test
  void otherQueueOfTheRefusedBatchProceedsWithoutTheController() {
    cluster.queueIds.remove("a");
    cluster.controllerDown = true;
    var deleted = sendText("a", "a1");
    sendText("b", "b1");
    sendText("a", "a2");
    sendText("b", "b2");

    serveSends(1000);
    sendText("a", "a3");
    sendText("b", "b3");
    serveSends(10);

    assertThat(storedBodies).containsExactly("b1", "b2", "b3");
    serveSends(ScriptedCluster.SEND_TIMEOUT_MS);
    assertThat(cluster.getErrorCode(deleted)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void suspendedSendsFollowTheirQueueInOrder() {
    cluster.queueIds.remove("a");
    cluster.controllerDown = true;
    sendText("a", "a1");
    serveSends(10);
    sendText("a", "a2");
    sendText("b", "b1");
    serveSends(10);

    cluster.queueIds.put("a", NEW_QUEUE_ID);
    cluster.controllerDown = false;
    cluster.client.resolveQueue("a");
    cluster.loop.runUntilIdle();
    sendText("a", "a3");
    serveSends(1000);

    assertThat(storedBodies).containsExactly("b1", "a1", "a2", "a3");
  }

  @Test
  void namedProducerKeepsItsOrderAcrossQueues() {
    var opened = cluster.client.openProducerAsync("outbox");
    cluster.loop.runUntilIdle();
    producer = opened.getNow(null);
    cluster.queueIds.remove("a");
    cluster.controllerDown = true;
    sendText("a", "a1");
    sendText("b", "b1");
    serveSends(2000);

    cluster.queueIds.put("a", NEW_QUEUE_ID);
    cluster.controllerDown = false;
    serveSends(1000);

    assertThat(storedBodies).containsExactly("a1", "b1");
  }

  @Test
  void sendsLeaveAFormerShardThatIsDownInTheirOrder() {
    cluster.queueIds.put("a", NEW_QUEUE_ID);
    isFormerShardDown = true;
    List<String> bodies = new ArrayList<>();

    for (int index = 0; index < 100; index++) {
      bodies.add("a" + index);
      sendText("a", "a" + index);
      sendText("b", "b" + index);
      serveSends(50);
    }

    assertThat(storedBodies).isEqualTo(bodies);
  }

  @Test
  void unansweredSendStaysWithTheFormerShardAndHoldsBackNoLaterOne() {
    var unanswered = sendText("a", "a1");
    cluster.resetConnections();
    cluster.queueIds.put("a", NEW_QUEUE_ID);
    isFormerShardDown = true;

    sendText("a", "a2");
    serveSends(5000);
    assertThat(storedBodies).containsExactly("a2");

    isFormerShardDown = false;
    serveSends(1000);
    assertThat(storedBodies).containsExactly("a2");
    assertThat(cluster.getErrorCode(unanswered)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void shortOutageCausesNoLookup() {
    cluster.manualLookups = true;
    isFormerShardDown = true;

    sendText("a", "a1");
    serveSends(1900);

    assertThat(cluster.takeCalls(Request.BodyCase.LOOKUP_QUEUE)).isEmpty();
  }

  @Test
  void idempotentSendFollowsItsQueueWithoutTheController() {
    cluster.queueIds.put("a", NEW_QUEUE_ID);
    cluster.controllerDown = true;

    cluster.client.sendIdempotent(Message.of("a", "key", "a1".getBytes(UTF_8)), "order");
    serveSends(10);

    assertThat(storedBodies).containsExactly("a1");
  }

  @Test
  void idempotentSendLeavesAFormerShardThatIsDown() {
    cluster.queueIds.put("a", NEW_QUEUE_ID);
    isFormerShardDown = true;

    cluster.client.sendIdempotent(Message.of("a", "key", "a1".getBytes(UTF_8)), "order");
    serveSends(ScriptedCluster.SEND_TIMEOUT_MS);

    assertThat(storedBodies).containsExactly("a1");
  }

  private CompletableFuture<SendReceipt> sendText(String queue, String body) {
    return producer.send(queue, "key", body.getBytes(UTF_8));
  }

  /** Answers the sends of {@code durationMs} as the shards would. */
  private void serveSends(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      boolean hasRefused = false;
      for (Call call : cluster.takeCalls(SEND)) {
        if (isFormerShardDown && call.getShardId() == 1) {
          cluster.refuseCall(call, FailureCode.UNAVAILABLE);
        } else if (hasRefused) {
          cluster.refuseCall(call, FailureCode.SEQUENCE_GAP);
        } else if (call.getSend().messages().stream().allMatch(this::hasCurrentId)) {
          storeMessages(call);
        } else {
          hasRefused = true;
          cluster.refuseCall(call, FailureCode.QUEUE_NOT_FOUND);
        }
      }
      cluster.loop.advanceMs(1);
    }
  }

  private boolean hasCurrentId(MessageView message) {
    return cluster.queueIds.containsValue(RouteKeys.getQueueId(message.routeKey()));
  }

  private void storeMessages(Call call) {
    SendResult.Builder result = SendResult.newBuilder();
    for (String body : ScriptedCluster.getBodies(PackedForms.unpackSend(call).getMessagesList())) {
      storedBodies.add(body);
      result.addIdempotentResultsBuilder();
    }
    cluster.answerCall(call, Response.newBuilder().setSend(result));
  }
}
