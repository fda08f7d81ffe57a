package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.testsupport.RecordingCall;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code max_depth} also limits the sends that other shards forward. */
class ForwardedDepthTest {
  private static final int MAX_DEPTH = 10;

  private final TestCluster cluster = new TestCluster();
  private final TestShard destination = cluster.getShard(BILLING);

  @BeforeEach
  void setMaxDepth() {
    // The first transfer waits for the routing table.
    cluster.openProducer(DISPATCH).send(1, createMessage(TRACKING, "k", "x"));
    cluster.loop.advanceMs(100);
    cluster.catalog.editSettings(BILLING, settings -> settings.setMaxDepth(MAX_DEPTH));
  }

  @Test
  void shardThatHasForwardedNothingRefusesASendToAFullQueue() {
    assertStored(sendMessages(DISPATCH, 50));

    Failure refusal = sendMessages(TRACKING, 50).getFinalResponse().getFailure();

    assertThat(refusal.getDetail()).contains("\"billing\"", "max_depth of 10");
    assertThat(refusal.getAtMaxDepth()).isTrue();
    assertThat(getDepth()).isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {DISPATCH, BILLING, TRACKING})
  void messagesInTransitCountWithoutMakingTheQueueFull(int homeQueueId) {
    refuseRecords();
    RecordingCall firstSend = sendMessages(DISPATCH, MAX_DEPTH);

    Failure refusal = sendMessages(homeQueueId, 1).getFinalResponse().getFailure();

    assertThat(refusal.getCode()).isEqualTo(FailureCode.OVERLOADED);
    assertThat(refusal.getAtMaxDepth()).isFalse();
    destination.setReachable(true);
    cluster.loop.advanceMs(500);
    assertStored(firstSend);
    assertThat(getDepth()).isEqualTo(MAX_DEPTH);
  }

  @Test
  void storedRefusedAndDuplicateSendsReleaseTheirCapacity() {
    TestProducer producer = cluster.openProducer(DISPATCH);
    assertStored(producer.send(1, createMessages(MAX_DEPTH - 1)));
    assertStored(producer.send(1, createMessages(MAX_DEPTH - 1)));
    assertThat(getFailureCode(producer.send(99, createMessages(MAX_DEPTH))))
        .isEqualTo(FailureCode.SEQUENCE_GAP);

    assertStored(sendMessages(TRACKING, 1));

    assertThat(getDepth()).isEqualTo(MAX_DEPTH);
  }

  @Test
  void reservationOfADeposedLeaderExpires() {
    refuseRecords();
    sendMessages(DISPATCH, MAX_DEPTH);
    cluster.failOver(DISPATCH);
    destination.setReachable(true);
    cluster.loop.advanceMs(500);
    assertThat(cluster.subscribeWorker(BILLING, 1).drainMessages()).hasSize(MAX_DEPTH);

    cluster.loop.advanceMs(3000);

    assertStored(sendMessages(TRACKING, 1));
  }

  @Test
  void sendForAnUnavailableShardIsRefusedWithoutEffect() {
    destination.setReachable(false);
    RecordingCall send = sendMessages(DISPATCH, 1);
    cluster.loop.advanceMs(2100);
    destination.setReachable(true);
    cluster.loop.advanceMs(1000);

    assertThat(getFailureCode(send)).isEqualTo(FailureCode.OVERLOADED);
    assertThat(getDepth()).isZero();
  }

  @Test
  void previousFeatureLevelTransfersOnlyRecords() {
    cluster.catalog.featureLevel = FeatureLevel.V3;
    destination.transferInterceptor =
        call -> {
          assertThat(call.getBody()).isInstanceOf(TransferView.class);
          destination.service.onCall(call);
        };

    assertStored(sendMessages(DISPATCH, 1));
  }

  private void refuseRecords() {
    destination.transferInterceptor =
        call -> {
          if (call.getBody() instanceof TransferView) {
            call.fail(FailureCode.UNAVAILABLE, "scripted");
          } else {
            destination.service.onCall(call);
          }
        };
  }

  private RecordingCall sendMessages(int homeQueueId, int messageCount) {
    return cluster.openProducer(homeQueueId).send(1, createMessages(messageCount));
  }

  private long getDepth() {
    return cluster.sumStatistic(BILLING, ShardQueueStats::getReadyCount);
  }

  private static OutgoingMessage[] createMessages(int messageCount) {
    return Collections.nCopies(messageCount, createMessage(BILLING, "k", "x"))
        .toArray(OutgoingMessage[]::new);
  }

  private static void assertStored(RecordingCall send) {
    assertThat(send.getFinalResponse().hasSend()).as("%s", send.getFinalResponse()).isTrue();
  }
}
