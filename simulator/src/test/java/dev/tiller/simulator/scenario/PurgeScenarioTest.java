package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.Producer;
import dev.tiller.client.admin.QueueOptions;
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
