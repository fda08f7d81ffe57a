package dev.tiller.queue;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TIMING;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Send;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.ShardQueueStats;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code max_depth} limits the sum over a queue's shards, wherever its messages are. */
class SplitDepthTest {
  private static final long SPLIT_KEY = RouteKeys.ofHash(DISPATCH, Integer.MIN_VALUE);
  private static final int MAX_DEPTH = 200;

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 16 << 20);
  private final List<String> upperKeys = listKeys(true);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partAcceptsSendsUntilTheQueueHasExactlyMaxDepth(boolean backlogInUpperPart) {
    String backlogKey = listKeys(backlogInUpperPart).get(0);
    cluster.sendMessages(DISPATCH, backlogKey, Collections.nCopies(80, "x").toArray(String[]::new));
    upperKeys.forEach(key -> cluster.sendMessages(DISPATCH, key, "x"));
    assertThat(cluster.splitShard(SPLIT_KEY)).isTrue();
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxDepth(MAX_DEPTH));
    TestShard upperPart = cluster.findShard(SPLIT_KEY);
    TestProducer producer =
        new TestProducer(cluster, SessionId.newBuilder().setRouteKey(SPLIT_KEY));
    int depth = upperKeys.size() + (backlogInUpperPart ? 80 : 0);

    // Each send arrives in another task, while the recount runs.
    Random random = new Random(1);
    sendInSuccessiveTasks(producer, 1, 8, random);
    cluster.loop.advanceMs(100);
    upperPart.failOver();
    int sequence = 9;
    while (producer
        .send(sequence, createMessage(DISPATCH, upperKeys.get(1), "x"))
        .getFinalResponse()
        .hasSend()) {
      sequence++;
      cluster.loop.advanceMs(10);
    }

    assertThat(depth + sequence - 1).isEqualTo(MAX_DEPTH - (backlogInUpperPart ? 0 : 80));
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getReadyCount)).isEqualTo(MAX_DEPTH);
  }

  @Test
  void sendsToAllPartsStopNearMaxDepth() {
    assertThat(cluster.splitShard(SPLIT_KEY)).isTrue();
    limitDepth();

    int acceptedCount = sendUntilRefused(upperKeys.get(0), listKeys(false).get(0));

    assertThat(acceptedCount).isBetween(MAX_DEPTH, MAX_DEPTH + 2);
  }

  @Test
  void emptyPartRefusesSendsUntilTheOtherPartIsConsumed() {
    fillUpperPart(MAX_DEPTH);
    String lowerKey = listKeys(false).get(0);
    assertThat(sendUntilRefused(lowerKey)).isZero();

    TestWorker worker = cluster.subscribeWorker(DISPATCH, 1);
    worker.commit(worker.takeOnlyGrant());
    cluster.loop.advanceMs(2 * TIMING.tickMs());

    assertThat(sendUntilRefused(lowerKey)).isEqualTo(1);
  }

  @Test
  void unreachablePartCountsWithItsLastDepth() {
    fillUpperPart(50);

    cluster.findShard(SPLIT_KEY).setReachable(false);
    cluster.loop.advanceMs(4 * TIMING.tickMs());

    assertThat(sendUntilRefused(listKeys(false).get(0))).isEqualTo(MAX_DEPTH - 50);
  }

  @Test
  void messagesCountOnceAfterAnotherPartSplits() {
    fillUpperPart(50);

    assertThat(cluster.splitShard(getRouteKey(DISPATCH, upperKeys.get(0)))).isTrue();
    cluster.loop.advanceMs(4 * TIMING.tickMs());

    assertThat(sendUntilRefused(listKeys(false).get(0))).isEqualTo(MAX_DEPTH - 50);
  }

  @Test
  void keyInANarrowShardAcceptsSendsFarBelowMaxDepth() {
    long routeKey = getRouteKey(DISPATCH, "busy");
    checkState(cluster.splitShard(routeKey) && cluster.splitShard(routeKey + 1));
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxDepth(MAX_DEPTH));
    TestProducer producer = new TestProducer(cluster, SessionId.newBuilder().setRouteKey(routeKey));

    for (int sequence = 1; sequence <= MAX_DEPTH / 10; sequence++) {
      RecordingCall call = producer.send(sequence, createMessage(DISPATCH, "busy", "x"));
      assertThat(call.getFinalResponse().getFailure().getDetail()).doesNotContain("max_depth");
      cluster.loop.advanceMs(10);
    }
  }

  private void limitDepth() {
    cluster.catalog.editSettings(DISPATCH, settings -> settings.setMaxDepth(MAX_DEPTH));
    cluster.loop.advanceMs(2 * TIMING.tickMs());
  }

  private void fillUpperPart(int messageCount) {
    cluster.sendMessages(
        DISPATCH, upperKeys.get(0), Collections.nCopies(messageCount, "x").toArray(String[]::new));
    assertThat(cluster.splitShard(SPLIT_KEY)).isTrue();
    limitDepth();
  }

  /** Sends to {@code keys} in turn, and returns the number of messages before the first refusal. */
  private int sendUntilRefused(String... keys) {
    for (int count = 0; count < 2 * MAX_DEPTH; count++) {
      OutgoingMessage message = createMessage(DISPATCH, keys[count % keys.length], "x");
      Response response =
          new TestProducer(cluster, SessionId.newBuilder().setRouteKey(message.getRouteKey()))
              .send(1, message)
              .getFinalResponse();
      if (response.hasFailure()) {
        assertThat(response.getFailure().getDetail()).contains("max_depth");
        return count;
      }
      cluster.loop.advanceMs(1);
    }
    throw new AssertionError("no send was refused at twice the max_depth of " + MAX_DEPTH);
  }

  private void sendInSuccessiveTasks(
      TestProducer producer, int sequence, int lastSequence, Random random) {
    Send.Builder send =
        Send.newBuilder()
            .setSession(producer.getOpened().getSession())
            .setEpoch(1)
            .setFirstSequence(sequence)
            .addMessages(
                createMessage(DISPATCH, upperKeys.get(random.nextInt(upperKeys.size())), "x"));
    cluster
        .findShard(SPLIT_KEY)
        .service
        .onCall(new RecordingCall(PackedForms.packSend(send), TestPrincipal.ADMIN));
    if (sequence < lastSequence) {
      cluster.loop.execute(
          () -> sendInSuccessiveTasks(producer, sequence + 1, lastSequence, random));
    }
  }

  private static List<String> listKeys(boolean inUpperPart) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "k" + index)
        .filter(key -> (getRouteKey(DISPATCH, key) >= SPLIT_KEY) == inUpperPart)
        .limit(10)
        .toList();
  }
}
