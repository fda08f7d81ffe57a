package dev.tiller.simulator.workload;

import dev.tiller.client.Message;
import dev.tiller.client.TillerException;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.verifier.recording.RecordedEvent;
import dev.tiller.verifier.recording.RecordedEvent.Answer;
import dev.tiller.verifier.verification.Item;
import dev.tiller.verifier.workload.TrafficModel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Draws sends and outputs. There are few keys, so that outputs of one commit, and their own
 * outputs, often meet again at one key.
 */
final class Traffic {
  /** Queues 0 to 2 hold keyed and unkeyed messages. */
  static final int ORDERED_QUEUE_COUNT = 3;

  /** Has a dead-letter queue. Its messages are unkeyed, since dead-lettering gives up order. */
  static final int REDRIVEN_QUEUE = ORDERED_QUEUE_COUNT;

  static final List<String> QUEUE_NAMES =
      IntStream.rangeClosed(0, REDRIVEN_QUEUE).mapToObj(History::formatQueueName).toList();

  private static final int MAX_HOP_COUNT = 2;

  private final Scheduler scheduler;
  private final History history;
  private final int keyCount;
  private boolean stopped;
  private boolean drained;

  Traffic(Scheduler scheduler, History history) {
    this.scheduler = scheduler;
    this.history = history;
    keyCount = scheduler.drawValue(1, 2, 4, 12);
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  History getHistory() {
    return history;
  }

  int getKeyCount() {
    return keyCount;
  }

  boolean isStopped() {
    return stopped;
  }

  /** Ends new sends and handler failures, so that the queues drain. */
  void stopTraffic() {
    stopped = true;
  }

  /** Ends the steps of {@link #repeatStep}. */
  void stopSteps() {
    drained = true;
  }

  /** Runs a step that is allowed to fail, and again some time after each outcome. */
  void repeatStep(String name, int maxGapMs, Supplier<CompletableFuture<?>> step) {
    if (drained) {
      return;
    }
    Runnable repeat =
        () ->
            scheduler.scheduleAfterMs(
                1 + scheduler.getRandom().nextInt(maxGapMs),
                () -> repeatStep(name, maxGapMs, step));
    CompletableFuture<?> outcome = step.get();
    countOutcome(name, outcome);
    observeOutcome(outcome, result -> repeat.run(), failure -> repeat.run());
  }

  boolean drawMisbehavior(double probability) {
    return !stopped && scheduler.drawChance(probability);
  }

  long drawKeyedAddress() {
    return Item.encodeAddress(
        0,
        scheduler.getRandom().nextInt(ORDERED_QUEUE_COUNT),
        scheduler.getRandom().nextInt(keyCount));
  }

  Item drawItem(long hopCount) {
    long address =
        scheduler.drawChance(0.85)
            ? drawKeyedAddress()
            : Item.encodeAddress(0, scheduler.drawValue(0, REDRIVEN_QUEUE), TrafficModel.UNKEYED);
    return new Item(address, history.allocateId(), hopCount);
  }

  /** A delay changes a key's order, so {@link RemovalActor} sends the keyed delays. */
  Message createMessage(Item item) {
    Message message = History.toMessage(item);
    return message.key() == null && item.number() % 3 == 0
        ? message.withDelay(Duration.ofMillis(item.number() % 1500))
        : message;
  }

  List<Message> recordCommit(RecordedEvent.Delivered delivery) {
    long hopCount = delivery.message().checksum();
    int outputCount = hopCount == MAX_HOP_COUNT ? 0 : scheduler.drawValue(0, 0, 1, 1, 2, 3);
    List<Item> outputs = Stream.generate(() -> drawItem(hopCount + 1)).limit(outputCount).toList();
    history.recordEvent(new RecordedEvent.CommitInvoked(delivery.deliveryId(), outputs));
    return outputs.stream().map(this::createMessage).toList();
  }

  void recordCommitOutcome(RecordedEvent.Delivered delivery, @Nullable TillerException failure) {
    history.recordEvent(
        new RecordedEvent.CommitCompleted(delivery.deliveryId(), countAnswer("commit", failure)));
    if (failure == null) {
      history.recordObservedState(delivery.message().address(), delivery.deliveryId());
    }
  }

  void recordSendOutcome(Item item, @Nullable TillerException failure) {
    history.recordEvent(
        new RecordedEvent.SendCompleted(item.number(), countAnswer("send", failure)));
  }

  /** Observes an operation. Any exception other than a coded failure fails the simulation. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage reports every exception.
  <T> void observeOutcome(
      CompletableFuture<T> operation, Consumer<T> onSuccess, Consumer<TillerException> onFailure) {
    operation
        .handle(
            (result, failure) -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (cause == null) {
                onSuccess.accept(result);
              } else if (cause instanceof TillerException exception) {
                onFailure.accept(exception);
              } else {
                scheduler.reportFailure(cause);
              }
              return true;
            })
        .exceptionally(
            failure -> {
              scheduler.reportFailure(failure);
              return false;
            });
  }

  /** Counts the outcome of an operation that is allowed to fail. */
  void countOutcome(String name, CompletableFuture<?> operation) {
    observeOutcome(
        operation, result -> countAnswer(name, null), failure -> countAnswer(name, failure));
  }

  private Answer countAnswer(String operation, @Nullable TillerException failure) {
    scheduler.addCount(
        "client." + operation + "." + (failure == null ? "OK" : failure.getCode()), 1);
    return Answer.fromFailure(failure);
  }
}
