package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Producer;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.protocol.RouteKeys;
import java.util.stream.Stream;

/** A client keeps running while all disks are restored from copies that precede a split. */
class LostSplitScenarioTest {
  @ScenarioTest
  void clientReturnsToTheUndividedShard(Pipeline pipeline) {
    verifyClientAfterRestore(pipeline, () -> {});
  }

  @ScenarioTest
  void clientFindsAShardThatReusesALostIdAtALowerKey(Pipeline pipeline) {
    verifyClientAfterRestore(pipeline, () -> splitInputShard(pipeline, -1000));
  }

  @ScenarioTest
  void clientFindsAShardThatReusesALostIdAtAHigherKey(Pipeline pipeline) {
    verifyClientAfterRestore(pipeline, () -> splitInputShard(pipeline, 1000));
  }

  private static void verifyClientAfterRestore(Pipeline pipeline, Runnable beforeReconnection) {
    pipeline.listBrokers().forEach(broker -> broker.getDisk().takeBackup());
    splitInputShard(pipeline, 0);
    Pipeline.Application application = pipeline.startApplication();
    Producer producer = application.client().openProducer();
    application.client().newWorker(INPUT).start(Pipeline::stageEffects);
    sendMessages(pipeline, producer, "lost");
    assertThat(pipeline.readState(INPUT, KEY)).isEqualTo("lost");

    pipeline.blockReplies(application, 20_000);
    pipeline.restoreDisks();
    beforeReconnection.run();
    pipeline.runForMs(10_000);

    sendMessages(pipeline, producer, "a", "b", "c");
    assertThat(pipeline.readState(INPUT, KEY)).isEqualTo("abc");

    splitInputShard(pipeline, -10);
    sendMessages(pipeline, producer, "d", "e");
    assertThat(pipeline.readState(INPUT, KEY)).isEqualTo("abcde");
  }

  private static void sendMessages(Pipeline pipeline, Producer producer, String... bodies) {
    Stream.of(bodies)
        .map(body -> producer.send(Pipeline.createMessage(KEY, body)))
        .toList()
        .forEach(pipeline::awaitResult);
    pipeline.runForMs(10_000);
  }

  /** Splits at {@code keyOffset} above the route key of {@link Pipeline#KEY}. */
  private static void splitInputShard(Pipeline pipeline, int keyOffset) {
    int queueId = pipeline.awaitResult(pipeline.getAdmin().getQueue(INPUT)).id();
    long splitKey = RouteKeys.ofKey(queueId, ByteString.copyFromUtf8(KEY)) + keyOffset;
    pipeline.awaitResult(
        pipeline.getAdmin().splitShard(pipeline.findShard(INPUT).shardId(), splitKey));
    pipeline.runForMs(2000);
  }

  @ScenarioTest
  void statisticsCountTheUndividedShardOnce(Pipeline pipeline) {
    pipeline.saveMessages(KEY, "a");
    pipeline.runForMs(2000);
    pipeline.listBrokers().forEach(broker -> broker.getDisk().takeBackup());
    splitInputShard(pipeline, 0);
    MessageAdmin admin = pipeline.startApplication().client().getAdminClient().getMessageAdmin();
    assertThat(pipeline.awaitResult(admin.getQueueStats(INPUT)).ready()).isEqualTo(1);

    pipeline.restoreDisks();

    assertThat(pipeline.awaitErrorCode(admin.getQueueStats(INPUT)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(pipeline.awaitResult(admin.getQueueStats(INPUT)).ready()).isEqualTo(1);
  }
}
