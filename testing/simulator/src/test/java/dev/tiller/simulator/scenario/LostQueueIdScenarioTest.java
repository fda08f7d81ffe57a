package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.Producer;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.QueueOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client keeps running while all disks are restored from copies that lack some of its queues. */
class LostQueueIdScenarioTest {
  /** Enough for one in each shard. */
  private static final List<String> LOST_QUEUES =
      IntStream.range(0, 16).mapToObj(index -> "lost-" + index).toList();

  private final Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
  private final Pipeline.Application application = pipeline.startApplication();

  @BeforeEach
  void createQueuesAfterBackup() {
    pipeline.listBrokers().forEach(broker -> broker.getDisk().takeBackup());
    for (String queue : LOST_QUEUES) {
      pipeline.awaitResult(pipeline.getAdmin().createQueue(queue, QueueOptions.DEFAULT));
    }
  }

  @Test
  void workerReceivesFromItsRemainingQueue() {
    List<String> queues = new ArrayList<>(LOST_QUEUES);
    queues.add(Pipeline.INPUT);
    List<String> bodies = new ArrayList<>();
    application
        .client()
        .newWorker(queues)
        .startAsync(
            application.createHandler(1, message -> bodies.add(Pipeline.decodeBody(message))));
    pipeline.runForMs(1000);

    pipeline.restoreDisks();
    pipeline.saveMessages(KEY, "a");
    pipeline.runForMs(10_000);

    assertThat(bodies).containsExactly("a");
  }

  @Test
  void sendToALostQueueDoesNotBlockLaterSends() {
    Producer producer = application.client().openProducer();
    LOST_QUEUES.forEach(queue -> pipeline.awaitResult(producer.send(queue, KEY, new byte[1])));

    pipeline.restoreDisks();
    List<CompletableFuture<?>> lostSends = new ArrayList<>();
    LOST_QUEUES.forEach(queue -> lostSends.add(producer.send(queue, KEY, new byte[1])));
    CompletableFuture<?> send = producer.send(Pipeline.createMessage(KEY, "a"));
    pipeline.runForMs(10_000);

    assertThat(send).isCompleted();
    assertThat(lostSends).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void producerReturnsToTheLowerIdOfARestoredQueue() {
    pipeline.awaitResult(pipeline.getAdmin().deleteQueue(Pipeline.INPUT));
    pipeline.awaitResult(pipeline.getAdmin().createQueue(Pipeline.INPUT, QueueOptions.DEFAULT));
    Producer producer = application.client().openProducer();
    pipeline.awaitResult(producer.send(Pipeline.createMessage(KEY, "lost")));
    pipeline.restoreDisks();
    pipeline.awaitResult(producer.send(Pipeline.createMessage(KEY, "a")));

    CompletableFuture<?> send = producer.send(Pipeline.createMessage(KEY, "b"));
    pipeline.runForMs(200);

    assertThat(send).isCompleted();
  }

  @Test
  void unansweredSendToALostQueueHasAnUnknownOutcome() {
    Producer producer = application.client().openProducer();
    String queue = LOST_QUEUES.get(0);
    pipeline.awaitResult(producer.send(queue, KEY, new byte[1]));
    pipeline.blockReplies(application, 1000);
    CompletableFuture<?> unansweredSend = producer.send(queue, KEY, new byte[1]);
    pipeline.runForMs(100);
    pipeline.resetConnections(application);

    pipeline.restoreDisks();
    pipeline.awaitResult(pipeline.getAdmin().createQueue(queue, QueueOptions.DEFAULT));
    pipeline.awaitResult(producer.send(queue, KEY, new byte[1]));

    assertThatThrownBy(() -> unansweredSend.getNow(null))
        .cause()
        .isInstanceOfSatisfying(
            TillerException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
  }

  @Test
  void workerCommitsToAnOutputQueueThatWasCreatedAgain() {
    String queue = LOST_QUEUES.get(0);
    application
        .client()
        .newWorker(Pipeline.INPUT)
        .startAsync(
            (message, transaction) -> {
              transaction.send(queue, KEY, new byte[1]);
              return CompletableFuture.completedFuture(null);
            });
    pipeline.saveMessages(KEY, "a");
    pipeline.runUntil(() -> pipeline.getStats(queue).ready() == 1);

    pipeline.restoreDisks();
    pipeline.awaitResult(pipeline.getAdmin().createQueue(queue, QueueOptions.DEFAULT));
    pipeline.saveMessages(KEY, "b");
    pipeline.runForMs(10_000);

    assertThat(pipeline.getStats(queue).ready()).isEqualTo(1);
  }
}
