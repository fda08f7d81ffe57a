package dev.tiller.queue;

import static com.google.common.base.Preconditions.checkState;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** A split divides a queue's count by key range, wherever its messages are. */
class SplitDepthTest {
  private static final long SPLIT_KEY = RouteKeys.ofHash(DISPATCH, Integer.MIN_VALUE);
  private static final int MAX_DEPTH = 200;

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 16 << 20);
  private final List<String> upperKeys = listKeys(true);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachPartAcceptsExactlyItsShareOfMaxDepth(boolean backlogInUpperPart) {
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

    assertThat(depth + sequence - 1).isEqualTo(MAX_DEPTH / 2);
    assertThat(cluster.sumStatistic(DISPATCH, ShardQueueStats::getReadyCount))
        .isEqualTo(MAX_DEPTH / 2 + (backlogInUpperPart ? 0 : 80));
  }

  @Test
  @ExpectedToFail(
      value = "A shard knows only its own depth, and its share of the limit follows its key range",
      withExceptions = AssertionError.class)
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
