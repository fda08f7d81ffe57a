package dev.tiller.historychecker;

import static dev.tiller.historychecker.Context.chooseItem;
import static dev.tiller.historychecker.Context.sleepMs;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.Transaction;
import dev.tiller.historychecker.Endpoint.LeasedMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Workers, low-level consumers and state readers. Each commit writes the state
 * "version:deliveryId:outputDestination" and names its outputs after its delivery, so the final
 * states identify exactly which commits took effect.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The history records the outcomes that matter.
final class Consumers {
  /** A delivery and the effects that its commit will have. */
  record Proposal(
      long deliveryId,
      LeasedMessage message,
      @Nullable String newState,
      List<TestMessage> outputs,
      List<TimerOperation> timers) {}

  record QueueKey(String queue, String key) {}

  private static final int LAGGING_BACKLOG_COUNT = 2500;

  final Set<QueueKey> deliveredKeys = ConcurrentHashMap.newKeySet();

  private final Context context;
  private final Producers.AnonymousSender probeSender;
  private volatile @Nullable QueueKey lastDeliveredKey;

  Consumers(Context context, Producers.AnonymousSender probeSender) {
    this.context = context;
    this.probeSender = probeSender;
  }

  /**
   * Runs a worker with random options, then closes its client without waiting for pending commits.
   */
  void runWorker(Random random) {
    TillerClient client = context.connectClient(Duration.ofSeconds(random.nextBoolean() ? 2 : 30));
    client
        .newWorker(Queues.WORKER_QUEUES)
        .concurrency(32)
        .maxRunLength(chooseItem(random, List.of(1, 8, 256, 256)))
        .autoRenew(random.nextBoolean())
        .leaseDuration(Duration.ofSeconds(1))
        .onError(failure -> {}) // handleMessage records commit failures.
        .start(this::handleMessage);
    Context.waitUntil(5000 + random.nextInt(25_000), () -> !context.consuming);
    context.history.startEvent("worker_abort").recordCall(event -> client.close(Duration.ZERO));
  }

  /** Receives runs through a random endpoint and commits them message by message. */
  void consumeRuns(Random random) {
    String queue = random.nextInt(4) == 0 ? chooseItem(random, Queues.PIPELINE) : Queues.LOW_LEVEL;
    receiveRuns(context.chooseEndpoint(random), queue, 6, 1500).stream()
        .map(run -> context.startTask(() -> commitRun(run)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Consumes the lagging queue for 5 s, but only while it has more than its standing backlog. */
  void consumeBacklog(Random random) {
    List<String> queues = List.of(Queues.LAGGING);
    if (!Context.waitUntil(5000, () -> !context.isBelowBacklog(queues, LAGGING_BACKLOG_COUNT))) {
      return;
    }
    if (random.nextInt(20) > 0) {
      consumeConcurrently(context.chooseEndpoint(random), Queues.LAGGING);
      return;
    }
    try (TillerClient client = context.connectClient(Duration.ofSeconds(10))) {
      client.newWorker(queues).concurrency(8).onError(failure -> {}).start(this::handleMessage);
      Context.waitUntil(5000, () -> context.isBelowBacklog(queues, LAGGING_BACKLOG_COUNT));
    }
  }

  /** Receives one message of several keys, and commits, nacks or releases each. */
  void consumeConcurrently(Endpoint endpoint, String queue) {
    receiveRuns(endpoint, queue, 1, 2000).stream()
        .map(run -> context.startTask(() -> commitSeparately(run)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Starts half of its commits 20 to 2,500 ms after the lease's wall-clock deadline. */
  void consumeAfterDeadline(Random random) {
    int leaseMs = 400;
    for (List<Proposal> run : receiveRuns(context.javaEndpoint, Queues.DEADLINE, 1, leaseMs)) {
      int delayMs =
          shouldInjectFailure(0.5)
              ? leaseMs + 20 + random.nextInt(random.nextBoolean() ? 300 : 2480)
              : 0;
      context.startTask(
          () -> {
            sleepMs(delayMs);
            commitUntilResolved(run.get(0));
          });
    }
  }

  /**
   * Commits what one receive from {@code queue} returns, and returns the uids that were committed.
   */
  List<String> consumeQueue(String queue) {
    List<String> committedUids = new ArrayList<>();
    for (List<Proposal> run : receiveRuns(context.javaEndpoint, queue, 1, 5000)) {
      if (History.isSuccess(commitUntilResolved(run.get(0)))) {
        committedUids.add(run.get(0).message().getUid());
      }
    }
    return committedUids;
  }

  /** Reads the most recently delivered key several times, so that the reads overlap its commit. */
  void readActiveKey(Random random) {
    QueueKey key = lastDeliveredKey;
    for (int index = 0; index < 3 && key != null; index++) {
      AtomicReference<@Nullable String> state = new AtomicReference<>();
      recordRead("read", context.chooseEndpoint(random), key.queue(), key.key(), state);
      String value = state.get();
      if (value != null && random.nextInt(3) == 0) {
        sendVisibilityProbe(value.split(":", -1)[2]);
      }
    }
    context.sleepScaledMs(60);
  }

  String recordRead(
      String type,
      Endpoint endpoint,
      String queue,
      String key,
      AtomicReference<@Nullable String> state) {
    return context
        .history
        .startEvent(type)
        .put("queue", queue)
        .put("key", key)
        .put("via", endpoint.getName())
        .recordCall(
            event -> {
              state.set(endpoint.readState(queue, key));
              event.put("state", state.get());
            });
  }

  /** Receives and records deliveries, grouped by key. A failed receive returns none. */
  List<List<Proposal>> receiveRuns(Endpoint endpoint, String queue, int maxRunLength, int leaseMs) {
    long startMicros = context.history.getMicros();
    List<LeasedMessage> messages;
    try {
      messages = endpoint.receiveMessages(queue, 16 * maxRunLength, maxRunLength, leaseMs, 300);
    } catch (TillerException | CompletionException failure) {
      context
          .history
          .startEvent("receive")
          .put("start", startMicros)
          .put("queue", queue)
          .put("via", endpoint.getName())
          .recordOutcome(failure);
      sleepMs(100);
      return List.of();
    }
    List<List<Proposal>> runs = new ArrayList<>();
    for (LeasedMessage message : messages) {
      if (runs.isEmpty() || !isNextInRun(runs.get(runs.size() - 1), message)) {
        runs.add(new ArrayList<>());
      }
      List<Proposal> run = runs.get(runs.size() - 1);
      String state = run.isEmpty() ? message.state() : run.get(run.size() - 1).newState();
      run.add(
          recordDelivery(
              message,
              state,
              context
                  .history
                  .startEvent("delivery")
                  .put("start", startMicros)
                  .put("via", endpoint.getName())
                  .put("lease_ms", leaseMs)
                  .put(
                      "run_token",
                      run.isEmpty() ? message.token() : run.get(0).message().token())));
    }
    return runs;
  }

  private static boolean isNextInRun(List<Proposal> run, LeasedMessage message) {
    LeasedMessage last = run.get(run.size() - 1).message();
    return message.key() != null
        && message.key().equals(last.key())
        && message.token() == last.token() + 1
        && run.stream()
            .noneMatch(proposal -> proposal.message().messageId().equals(message.messageId()));
  }

  String commitProposal(Endpoint endpoint, Proposal proposal) {
    return startLeaseEvent("commit", proposal, endpoint.getName())
        .recordCall(
            event -> event.setDuplicate(endpoint.commitLease(createCommit(proposal, true))));
  }

  private static Endpoint.Commit createCommit(Proposal proposal, boolean chained) {
    return new Endpoint.Commit(
        proposal.message().lease(),
        1,
        proposal.newState(),
        chained,
        proposal.outputs(),
        proposal.timers());
  }

  String commitUntilResolved(Proposal proposal) {
    while (true) {
      String result = commitProposal(context.chooseEndpoint(ThreadLocalRandom.current()), proposal);
      if (!History.isRetryable(result) || !context.consuming) {
        return result;
      }
      sleepMs(100);
    }
  }

  private void commitRun(List<Proposal> run) {
    Random random = ThreadLocalRandom.current();
    if (shouldInjectFailure(0.05)) {
      Endpoint endpoint = context.chooseEndpoint(random);
      startLeaseEvent("renew", run.get(0), endpoint.getName())
          .put("lease_ms", 4000)
          .recordCall(event -> endpoint.renewLease(run.get(0).message().lease(), 4000));
      sleepMs(random.nextInt(3500));
    }
    switch (random.nextInt(4)) {
      case 0 -> repeatUntilResolved(() -> commitWithMessageCount(run));
      case 1 -> repeatUntilResolved(() -> commitAsBatch(run));
      default -> commitSeparately(run);
    }
  }

  private void repeatUntilResolved(Supplier<List<String>> attempt) {
    while (attempt.get().stream().anyMatch(History::isRetryable) && context.consuming) {
      sleepMs(100);
    }
  }

  private List<String> commitWithMessageCount(List<Proposal> run) {
    Endpoint endpoint = context.chooseEndpoint(ThreadLocalRandom.current());
    List<History.Event> events = startCommitEvents(run, endpoint, "message_count");
    var commit =
        new Endpoint.Commit(
            run.get(0).message().lease(),
            run.size(),
            run.get(run.size() - 1).newState(),
            false,
            run.stream().flatMap(proposal -> proposal.outputs().stream()).toList(),
            List.of());
    CompletableFuture<Boolean> result = endpoint.commitLeases(List.of(commit)).get(0);
    return events.stream()
        .map(event -> event.recordCall(unused -> event.setDuplicate(result.join())))
        .toList();
  }

  private List<String> commitAsBatch(List<Proposal> run) {
    Endpoint endpoint = context.chooseEndpoint(ThreadLocalRandom.current());
    List<History.Event> events = startCommitEvents(run, endpoint, "batch");
    var results =
        endpoint.commitLeases(run.stream().map(proposal -> createCommit(proposal, true)).toList());
    return IntStream.range(0, run.size())
        .mapToObj(
            index ->
                events
                    .get(index)
                    .recordCall(event -> event.setDuplicate(results.get(index).join())))
        .toList();
  }

  private List<History.Event> startCommitEvents(
      List<Proposal> run, Endpoint endpoint, String mode) {
    return run.stream()
        .map(proposal -> startLeaseEvent("commit", proposal, endpoint.getName()).put("mode", mode))
        .toList();
  }

  private void commitSeparately(List<Proposal> run) {
    Random random = ThreadLocalRandom.current();
    boolean outOfOrder = run.size() > 1 && shouldInjectFailure(0.1);
    if (outOfOrder) {
      commitProposal(context.chooseEndpoint(random), run.get(run.size() - 1));
    }
    for (Proposal proposal : run) {
      Endpoint endpoint = context.chooseEndpoint(random);
      String lease = proposal.message().lease();
      if (shouldInjectFailure(0.05)) {
        int delayMs = random.nextInt(10) == 0 ? 500 : 10;
        startLeaseEvent("nack", proposal, endpoint.getName())
            .put("delay_ms", delayMs)
            .recordCall(event -> endpoint.nackLease(lease, delayMs));
      } else if (shouldInjectFailure(0.05)) {
        startLeaseEvent("release", proposal, endpoint.getName())
            .recordCall(event -> endpoint.releaseLease(lease));
      } else if (!proposal.equals(run.get(0)) && !outOfOrder && shouldInjectFailure(0.1)) {
        startLeaseEvent("commit", proposal, endpoint.getName())
            .put("mode", "unchained")
            .recordCall(
                event -> event.setDuplicate(endpoint.commitLease(createCommit(proposal, false))));
        return;
      }
      commitUntilResolved(
          proposal); // After a nack or release, this commit and its successors must be refused.
      if (shouldInjectFailure(0.03)) {
        int delayMs = random.nextInt(20_000);
        context.startTask(
            () -> {
              sleepMs(delayMs);
              commitUntilResolved(proposal); // An old retry must get the original outcome.
            });
      }
    }
  }

  private void handleMessage(ReceivedMessage received, Transaction transaction)
      throws InterruptedException {
    LeasedMessage message = LeasedMessage.of(received, "", transaction.getState());
    Proposal proposal =
        recordDelivery(
            message, message.state(), context.history.startEvent("delivery").put("via", "worker"));
    if (proposal.newState() != null) {
      transaction.setState(proposal.newState().getBytes(UTF_8));
    }
    proposal.outputs().forEach(output -> transaction.send(output.toMessage()));
    proposal.timers().forEach(timer -> timer.applyTo(transaction));
    if (shouldInjectFailure(
        List.of(Queues.REDRIVEN, Queues.PARKED).contains(message.queue()) ? 0.4 : 0.03)) {
      startLeaseEvent("nack", proposal, "worker").recordOutcome(null);
      if (shouldInjectFailure(0.03)) {
        transaction.abandon();
      } else if (message.queue().equals(Queues.REDRIVEN) && shouldInjectFailure(0.2)) {
        transaction.deadLetter("injected");
      } else if (message.queue().equals(Queues.PARKED) && shouldInjectFailure(0.2)) {
        transaction.park("injected");
      } else if (shouldInjectFailure(0.5)) {
        transaction.nack(Duration.ofMillis(5));
      } else {
        throw new IllegalStateException("injected handler failure");
      }
      return;
    }
    if (shouldInjectFailure(0.001)) {
      Thread.sleep(1500); // Longer than the worker's lease duration.
    }
    History.Event commit = startLeaseEvent("commit", proposal, "worker");
    transaction.onCommit((committed, failure) -> commit.recordOutcome(failure));
  }

  private Proposal recordDelivery(
      LeasedMessage message, @Nullable String state, History.Event event) {
    long deliveryId = context.allocateId();
    List<TestMessage> outputs = createOutputs(message, deliveryId);
    List<TimerOperation> timers = createTimerOperations(message, deliveryId);
    String newState = null;
    if (message.key() != null) {
      long version = state == null ? 1 : Long.parseLong(state.split(":", -1)[0]) + 1;
      TestMessage output = outputs.isEmpty() ? null : outputs.get(0);
      newState =
          version
              + ":"
              + deliveryId
              + ":"
              + (output == null ? "" : output.queue() + "/" + output.key());
      QueueKey key = new QueueKey(message.queue(), message.key());
      deliveredKeys.add(key);
      lastDeliveredKey = key;
    }
    event
        .put("id", deliveryId)
        .put("uid", message.getUid())
        .put("queue", message.queue())
        .put("key", message.key())
        .put("message_id", message.messageId())
        .put("token", message.token())
        .put("attempt", message.attempt())
        .put("checksum", TestMessage.computeChecksum(message.body(), message.headers()))
        .put("state", state)
        .put("new_state", newState)
        .put("timer_name", message.timerName())
        .put("timers", timers.stream().map(TimerOperation::toFields).toList())
        .put("outputs", outputs.stream().map(TestMessage::toFields).toList())
        .recordOutcome(null);
    if (ThreadLocalRandom.current().nextInt(3) == 0) {
      sendVisibilityProbe(message.headers().getOrDefault(TestMessage.SIBLING_HEADER, ""));
    }
    return new Proposal(deliveryId, message, newState, outputs, timers);
  }

  /**
   * Sends to the "queue/key" {@code destination} of a visible commit's output, which must precede
   * this message.
   */
  private void sendVisibilityProbe(String destination) {
    if (context.generating && !destination.isEmpty() && !destination.startsWith(Queues.QUOTA)) {
      String[] parts = destination.split("/", -1);
      probeSender.sendMessage(
          new TestMessage(context.allocateUid(), parts[0], parts[1]), "visibility_probe");
    }
  }

  private List<TimerOperation> createTimerOperations(LeasedMessage message, long deliveryId) {
    double probability =
        switch (message.queue()) {
          case Queues.TIMERS -> 0.8;
          case Queues.LAGGING -> 0.2;
          default -> 0;
        };
    if (message.key() == null || !context.featuresEnabled || !shouldInjectFailure(probability)) {
      return List.of();
    }
    Random random = ThreadLocalRandom.current();
    int delayMs = 1 + random.nextInt(random.nextBoolean() ? 100 : 5000);
    return List.of(
        new TimerOperation(
            random.nextBoolean() ? "a" : "b",
            random.nextInt(3) == 0
                ? null
                : new TestMessage("t" + deliveryId, message.queue(), message.key(), delayMs, "")));
  }

  private List<TestMessage> createOutputs(LeasedMessage message, long deliveryId) {
    Random random = ThreadLocalRandom.current();
    if (message.queue().equals(Queues.QUOTA_SOURCE)) {
      return List.of(
          new TestMessage("o" + deliveryId + ".0", Queues.QUOTA, "k" + random.nextInt(24)));
    }
    if (!Queues.isInput(message.queue())) {
      return List.of();
    }
    int outputCount = random.nextInt(4) == 0 ? 2 + random.nextInt(3) : 1;
    boolean lagging = random.nextInt(8) == 0;
    String key = lagging ? Queues.chooseSparseKey(random) : Queues.chooseKey(random);
    List<String> queues =
        Stream.generate(
                () ->
                    lagging && random.nextInt(4) > 0
                        ? Queues.LAGGING
                        : context.featuresEnabled && random.nextInt(12) == 0
                            ? Queues.TOPIC
                            : chooseItem(random, Queues.OUTPUTS))
            .limit(outputCount)
            .toList();
    List<TestMessage> outputs = new ArrayList<>();
    for (int index = 0; index < outputCount; index++) {
      String sibling = outputCount == 1 ? "" : queues.get((index + 1) % outputCount) + "/" + key;
      outputs.add(
          new TestMessage(
              "o" + deliveryId + "." + index,
              queues.get(index),
              key,
              Queues.chooseDelayMs(random),
              sibling));
    }
    return outputs;
  }

  private History.Event startLeaseEvent(String type, Proposal proposal, String via) {
    return context.history.startEvent(type).put("delivery", proposal.deliveryId()).put("via", via);
  }

  private boolean shouldInjectFailure(double probability) {
    return context.generating && ThreadLocalRandom.current().nextDouble() < probability;
  }
}
