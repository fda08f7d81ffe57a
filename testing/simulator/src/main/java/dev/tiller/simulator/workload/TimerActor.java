package dev.tiller.simulator.workload;

import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.Transaction;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedThread;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * Checks that exactly the current timers are delivered. Each commit stores the IDs of its key's
 * timers in the state. A delivered timer must be listed there, and in the end none may be.
 */
final class TimerActor implements DrainedActor {
  private static final String QUEUE = "timers";
  private static final int KEY_COUNT = 5;
  private static final int TIMER_COUNT = 3;
  private static final int MAX_STEP_GAP_MS = 400;
  private static final int MAX_DELAY_MS = 1500;

  private final SimulatedCluster cluster;
  private final Traffic traffic;
  private final Scheduler scheduler;
  private final SimulatedThread thread;
  private final TillerClient client;
  private int lastTimerId;

  TimerActor(SimulatedCluster cluster, Traffic traffic) {
    this.cluster = cluster;
    this.traffic = traffic;
    scheduler = traffic.getScheduler();
    thread = cluster.createClientThread("operator");
    client = cluster.createRandomClient(thread);
  }

  @Override
  public List<String> listQueues() {
    return List.of(QUEUE);
  }

  @Override
  public void startSteps() {
    Producer producer = client.openProducer();
    traffic.repeatStep(
        "send-timers",
        MAX_STEP_GAP_MS,
        () ->
            traffic.isStopped()
                ? CompletableFuture.completedFuture(0)
                : producer.send(
                    Message.of(
                        QUEUE, "key" + scheduler.getRandom().nextInt(KEY_COUNT), new byte[0])));
    client
        .newWorker(QUEUE)
        .concurrency(scheduler.drawValue(1, 8))
        .maxRunLength(scheduler.drawValue(1, 8))
        .onError(this::onError)
        .startAsync(this::handleMessage);
  }

  @Override
  public @Nullable String findMissingEffect() {
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = "key" + index;
      if (cluster
          .awaitResult(cluster.getOperatorClient().getLowLevelClient().readState(QUEUE, key))
          .isPresent()) {
        return "a timer of " + key + " was not delivered";
      }
    }
    return null;
  }

  private void onError(Throwable error) {
    if (!(error instanceof TillerException)) {
      scheduler.reportFailure(error);
    }
  }

  private CompletionStage<?> handleMessage(ReceivedMessage message, Transaction transaction) {
    byte[] state = transaction.getState();
    ByteBuffer timerIds =
        ByteBuffer.wrap(state == null ? new byte[TIMER_COUNT * Integer.BYTES] : state);
    if (message.timerName() != null || message.body().length > 0) {
      checkTimer(message, timerIds);
    }
    for (int count = traffic.isStopped() ? 0 : scheduler.drawValue(0, 1, 1, 3);
        count > 0;
        count--) {
      changeTimer(transaction, timerIds);
    }
    if (timerIds.equals(ByteBuffer.allocate(timerIds.capacity()))) {
      transaction.deleteState();
    } else {
      transaction.setState(timerIds.array());
    }
    if (traffic.drawMisbehavior(0.05)) {
      transaction.nack(Duration.ofMillis(scheduler.drawValue(0, 300)));
    }
    // A slow handler lets timers become due behind the message that cancels them.
    int durationMs =
        traffic.drawMisbehavior(0.2) ? scheduler.getRandom().nextInt(MAX_DELAY_MS / 2) : 0;
    return CompletableFuture.runAsync(() -> {}, task -> thread.schedule(durationMs, task));
  }

  private void checkTimer(ReceivedMessage message, ByteBuffer timerIds) {
    int offset = Integer.parseInt(Objects.requireNonNull(message.timerName())) * Integer.BYTES;
    int timerId = message.bodyBuffer().getInt();
    if (timerIds.getInt(offset) != timerId) {
      scheduler.reportFailure(
          new AssertionError(
              "timer %d of %s was delivered after it was cancelled, replaced or committed"
                  .formatted(timerId, message.key())));
    }
    timerIds.putInt(offset, 0);
    scheduler.addCount("client.timer-delivered", 1);
  }

  private void changeTimer(Transaction transaction, ByteBuffer timerIds) {
    int index = scheduler.getRandom().nextInt(TIMER_COUNT);
    int timerId = scheduler.drawChance(0.6) ? ++lastTimerId : 0;
    timerIds.putInt(index * Integer.BYTES, timerId);
    if (timerId == 0) {
      transaction.cancelTimer(Integer.toString(index));
    } else {
      Duration delay =
          Duration.ofMillis(
              scheduler.drawValue(0, 50, scheduler.getRandom().nextInt(MAX_DELAY_MS)));
      transaction.setTimer(
          Integer.toString(index),
          delay,
          ByteBuffer.allocate(Integer.BYTES).putInt(timerId).array());
    }
  }
}
