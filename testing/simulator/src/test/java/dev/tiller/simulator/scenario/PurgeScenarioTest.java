package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.Producer;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.client.proxy.spi.StaleTicketException;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.simulator.scenario.Pipeline.Application;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

class PurgeScenarioTest {
  /** More than one step deletes. */
  private static final int KEY_COUNT = 600;

  @ScenarioTest
  void refusalAfterADeletionIsAnUnknownOutcomeWithTheCount(Pipeline pipeline) {
    Application application = startWithMessages(pipeline);
    AtomicBoolean blocked = new AtomicBoolean();
    CompletableFuture<Long> purge =
        startPurge(
            application,
            count -> {
              if (count > 0 && !blocked.getAndSet(true)) {
                pipeline
                    .listBrokers()
                    .forEach(
                        broker ->
                            pipeline.blockPath(
                                application.getProcess(), broker.getProcess(), 1000));
              }
            });
    pipeline.runUntil(blocked::get);
    pipeline.awaitResult(
        pipeline.getAdmin().updateQueue(INPUT, QueueOptions.DEFAULT.withDeletionProtection(true)));

    assertThat(pipeline.awaitErrorCode(purge)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    long deletedCount = KEY_COUNT - pipeline.getStats(INPUT).ready();
    assertThatThrownBy(purge::join)
        .hasMessageContaining("deleted " + deletedCount + " messages")
        .hasMessageContaining("CONFLICT");
    assertThat(pipeline.awaitErrorCode(startPurge(application, count -> {})))
        .isEqualTo(ErrorCode.CONFLICT);
  }

  @ScenarioTest
  void countIncludesTheStepsWhoseRepliesWereLost(Pipeline pipeline) {
    Application application = startWithMessages(pipeline);
    AtomicInteger lostCount = new AtomicInteger();
    CompletableFuture<Long> purge =
        startPurge(
            application,
            count -> {
              if (count > 0 && lostCount.getAndIncrement() < 3) {
                pipeline.blockReplies(application, 2000);
              }
            });

    assertThat(pipeline.awaitResult(purge)).isEqualTo(KEY_COUNT);
  }

  /** The monotonic clock stops during a suspension, so only the wall clock shows its hour. */
  @ScenarioTest
  void purgeEndsAfterASuspensionOfItsMachine(Pipeline pipeline) {
    Application application = startWithMessages(pipeline);
    int pauseMs = 1000;
    application.getProcess().shiftClocks(-3_600_000, pauseMs);
    AtomicBoolean suspended = new AtomicBoolean();
    CompletableFuture<Long> purge =
        startPurge(
            application,
            count -> {
              if (count > 0 && !suspended.getAndSet(true)) {
                application.getProcess().pauseForMs(pauseMs);
              }
            });

    assertThat(pipeline.awaitErrorCode(purge)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(pipeline.getStats(INPUT).ready()).isPositive();
  }

  /** The proxy pauses after each step in turn, within a shard and between two. */
  @ScenarioTest
  void proxiedPurgeKeepsMessagesSavedAfterItsRepetition(Pipeline pipeline) {
    int queueId = pipeline.awaitResult(pipeline.getAdmin().getQueue(INPUT)).id();
    int shardId = pipeline.findShard(INPUT).shardId();
    pipeline.awaitResult(
        pipeline.getAdmin().splitShard(shardId, RouteKeys.ofHash(queueId, 1 << 31)));
    pipeline.runForMs(Pipeline.LEASE_MS);
    int keyCount = 12;
    pipeline.saveOnManyKeys(keyCount);
    Application proxy = pipeline.startApplication();

    for (int pausedStep = 1; ; pausedStep++) {
      AtomicInteger remainingCount = new AtomicInteger(pausedStep);
      CompletableFuture<Long> purge =
          startProxiedPurge(
              pipeline,
              proxy,
              count -> {
                if (remainingCount.decrementAndGet() == 0) {
                  proxy.getProcess().pauseForMs(1000);
                }
              });
      pipeline.runUntil(() -> remainingCount.get() == 0 || purge.isDone());
      if (remainingCount.get() > 0) {
        assertThat(purge).as("without a pause").isCompletedWithValue((long) keyCount);
        return;
      }
      pipeline.awaitResult(pipeline.getAdmin().getMessageAdmin().purgeQueue(INPUT, count -> {}));
      pipeline.saveOnManyKeys(keyCount);
      pipeline.runUntil(purge::isDone);

      assertThat(pipeline.getStats(INPUT).ready())
          .as("after a pause at step %d", pausedStep)
          .isEqualTo(keyCount);
    }
  }

  private static CompletableFuture<Long> startProxiedPurge(
      Pipeline pipeline, Application proxy, LongConsumer listener) {
    String ticket =
        pipeline.awaitResult(
            ClientGroup.startWithTicket("", () -> startPurge(proxy, listener))
                .handle((count, refusal) -> ((StaleTicketException) refusal).getTicket()));
    return ClientGroup.startWithTicket(ticket, () -> startPurge(proxy, listener));
  }

  private static Application startWithMessages(Pipeline pipeline) {
    Application application = pipeline.startApplication();
    Producer producer = application.client().openProducer();
    IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> producer.send(Pipeline.createMessage("k" + index, "a")))
        .toList()
        .forEach(pipeline::awaitResult);
    return application;
  }

  private static CompletableFuture<Long> startPurge(
      Application application, LongConsumer listener) {
    return application.client().getAdminClient().getMessageAdmin().purgeQueue(INPUT, listener);
  }
}
