package dev.tiller.client;

import static dev.tiller.protocol.packed.RequestType.SEND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.Topics;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Request.BodyCase;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.PackedForms;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An anonymous producer's order of one key whose sends take different sessions. */
class SendOrderTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final Producer producer = cluster.client.openProducer();

  /** The topic {@code #first} is on shard 1, and {@code #second} on shard 2. */
  @BeforeEach
  void createTopics() {
    cluster.queueIds.put(Topics.toCatalogName("first"), ScriptedCluster.QUEUE_A + 1);
    cluster.queueIds.put(Topics.toCatalogName("second"), ScriptedCluster.QUEUE_C + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendAfterAMergeWaitsForThoseToTheRetiredShard(boolean hasSessionOnAbsorber) {
    if (hasSessionOnAbsorber) {
      cluster.acceptCall(sendAndTake("a", "other"));
    }
    Call forwarded = takeSendAcrossMerge();

    sendText("c", "2");
    assertThat(cluster.takeCalls(SEND)).isEmpty();
    cluster.acceptCall(forwarded);

    assertThat(getBodies(cluster.takeCall(SEND))).containsExactly("2");
  }

  @Test
  void sendAfterASplitOfTheAbsorbedRangeWaitsForThoseToTheAbsorber() {
    cluster.acceptCall(sendAndTake("a", "other"));
    cluster.acceptCall(takeSendAcrossMerge());
    Call beforeSplit = sendAndTake("c", "2");
    cluster.splitAtQueue(ScriptedCluster.QUEUE_C);
    Call forwarded = redirectCall(beforeSplit);

    sendText("c", "3");
    assertThat(cluster.takeCalls(SEND)).isEmpty();
    cluster.acceptCall(forwarded);

    assertThat(getBodies(cluster.takeCall(SEND))).containsExactly("3");
  }

  @Test
  void sessionsThatAMergeReplacesAreDeleted() {
    cluster.acceptCall(sendAndTake("a", "other"));
    cluster.acceptCall(takeSendAcrossMerge());

    cluster.acceptCall(sendAndTake("c", "2"));

    assertThat(cluster.closedSessions).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"#first c", "c #first", "#first #second"})
  void alternatingSendsWaitOnceAndThenShareARequest(String names) {
    List<String> destinations = List.of(names.split(" "));
    for (int index = 0; index < 5; index++) {
      sendText(destinations.get(index % 2), String.valueOf(index));
    }

    Call first = cluster.takeCall(SEND);
    assertThat(getBodies(first)).containsExactly("0");
    cluster.acceptCall(first);

    assertThat(getBodies(cluster.takeCall(SEND))).containsExactly("1", "2", "3", "4");
  }

  @Test
  void sendToATopicWaitsForThoseToAllQueues() {
    List<Call> queueCalls = List.of(sendAndTake("a", "1"), sendAndTake("c", "2"));
    sendText("#first", "3");

    for (Call call : queueCalls) {
      assertThat(cluster.takeCalls(SEND)).isEmpty();
      cluster.acceptCall(call);
    }

    assertThat(getBodies(cluster.takeCall(SEND))).containsExactly("3");
  }

  @Test
  void sendDoesNotOvertakeOneThatWaitsForItsLookup() {
    cluster.acceptCall(sendAndTake("a", "cached"));
    cluster.manualLookups = true;
    sendText("#first", "1");
    sendText("a", "2");

    assertThat(cluster.takeCalls(SEND)).isEmpty();
    cluster.refuseCall(cluster.takeCall(BodyCase.LOOKUP_QUEUE), FailureCode.QUEUE_NOT_FOUND);

    assertThat(getBodies(cluster.takeCall(SEND))).containsExactly("2");
  }

  @Test
  void sendWaitsUntilAnUnansweredOneCanNoLongerBeStored() {
    var unanswered = sendText("c", "1");
    cluster.resetConnections();
    cluster.manualCloses = true;
    cluster.refuseCall(cluster.takeCall(SEND), FailureCode.PERMISSION_DENIED);
    assertThat(cluster.getErrorCode(unanswered)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

    sendText("#first", "2");
    assertThat(cluster.takeCalls(SEND)).isEmpty();
    cluster.acceptCall(cluster.takeCall(BodyCase.CLOSE_SESSION));

    assertThat(getBodies(cluster.takeCall(SEND))).containsExactly("2");
  }

  @Test
  void waitingSendTimesOutAndIsNeverTransmitted() {
    sendText("#first", "1");
    var waiting = sendText("c", "2");
    cluster.loop.advanceMs(ScriptedCluster.SEND_TIMEOUT_MS);
    assertThat(cluster.getErrorCode(waiting)).isEqualTo(ErrorCode.UNAVAILABLE);
    sendText("c", "3");
    cluster.resetConnections();

    cluster.acceptCall(cluster.takeCall(SEND));

    assertThat(getBodies(cluster.takeCall(SEND))).containsExactly("3");
  }

  @Test
  void sendsOfOtherKeysAndWithoutKeyDoNotWait() {
    List<String> bodies = new ArrayList<>();
    sendText("#first", "1");
    producer.send("c", "other", "2".getBytes(UTF_8));
    producer.send(Message.toTopic("first", null, "3".getBytes(UTF_8)));
    producer.send("c", null, "4".getBytes(UTF_8));

    cluster.takeCalls(SEND).forEach(call -> bodies.addAll(getBodies(call)));

    assertThat(bodies).containsExactlyInAnyOrder("1", "2", "3", "4");
  }

  /** Returns the unanswered repetition of a send that was routed to the retired shard. */
  private Call takeSendAcrossMerge() {
    Call beforeMerge = sendAndTake("c", "1");
    cluster.mergeAtQueue(ScriptedCluster.QUEUE_C);
    return redirectCall(beforeMerge);
  }

  private Call redirectCall(Call call) {
    cluster.refuseCall(call, FailureCode.WRONG_SHARD);
    cluster.skipBackoff();
    return cluster.takeCall(SEND);
  }

  private CompletableFuture<SendReceipt> sendText(String destination, String text) {
    byte[] body = text.getBytes(UTF_8);
    return producer.send(
        destination.startsWith("#")
            ? Message.toTopic(destination.substring(1), "key", body)
            : Message.of(destination, "key", body));
  }

  private Call sendAndTake(String destination, String body) {
    sendText(destination, body);
    return cluster.takeCall(SEND);
  }

  private static List<String> getBodies(Call call) {
    return ScriptedCluster.getBodies(PackedForms.unpackSend(call).getMessagesList());
  }
}
