package dev.tiller.simulator.workload;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.shard.KeyRange;
import dev.tiller.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates, splits, uses and deletes queues, so that their shards merge, and splits at the retired
 * keys again. Those shards leave watermarks, holds, lease handles and a producer's epoch behind.
 * Every output and forwarded send must reach the sink exactly once.
 */
final class MergeActor implements DrainedActor {
  private static final String SINK_QUEUE = "merge-sink";
  private static final int MAX_STEP_GAP_MS = 600;
  private static final int POLL_MS = 100;
  private static final int MAX_POLL_COUNT = 15;
  private static final int MAX_SHARD_COUNT = 24;
  private static final int MESSAGE_COUNT = 4;

  /** The last shard of a round also has this many route keys beyond the queue, for a producer. */
  private static final long TAIL_KEY_COUNT = 1L << 54;

  /** Rounds continue after the faults, until this many have run. */
  private static final int MIN_ROUND_COUNT = 2;

  private static final Set<ErrorCode> REJECTIONS =
      Set.of(ErrorCode.LEASE_EXPIRED, ErrorCode.INVALID_REQUEST, ErrorCode.QUEUE_NOT_FOUND);

  private record Commit(String lease, List<Message> outputs) {}

  private final Traffic traffic;
  private final Scheduler scheduler;
  private final AdminClient admin;
  private final LowLevelClient client;
  private final List<Commit> commits = new ArrayList<>();
  private final Set<String> missingKeys = new TreeSet<>();
  private final Set<String> deliveredKeys = new HashSet<>();
  private final Map<String, Long> epochsByName = new HashMap<>();
  private long previousTailKey;
  private int roundCount;
  private int keyCount;
  private boolean isRunning;

  MergeActor(Traffic traffic, TillerClient client) {
    this.traffic = traffic;
    this.client = client.getLowLevelClient();
    scheduler = traffic.getScheduler();
    admin = client.getAdminClient();
  }

  @Override
  public List<String> listQueues() {
    return List.of(SINK_QUEUE);
  }

  @Override
  public void startSteps() {
    traffic.repeatStep("merge-round", MAX_STEP_GAP_MS, this::runRound);
    traffic.repeatStep("merge-sink", MAX_STEP_GAP_MS, this::consumeSink);
  }

  @Override
  public @Nullable String findMissingEffect() {
    if (isRunning || roundCount < MIN_ROUND_COUNT) {
      return "a round of merges has not ended";
    }
    return missingKeys.isEmpty() ? null : "P1: " + SINK_QUEUE + " lacks " + missingKeys;
  }

  private CompletableFuture<?> runRound() {
    if (traffic.isStopped() && roundCount >= MIN_ROUND_COUNT) {
      return CompletableFuture.allOf();
    }
    isRunning = true;
    String queue = "merged-" + ++roundCount;
    return admin
        .putQueue(queue, RemovalActor.OPTIONS)
        .thenCompose(info -> useQueue(queue, RouteKeys.getQueueStart(info.id())))
        .whenComplete((result, failure) -> isRunning = false);
  }

  private CompletableFuture<?> useQueue(String queue, long startKey) {
    long tailKey = startKey + (1L << 31);
    long retiredKey = previousTailKey == 0 ? tailKey : previousTailKey;
    previousTailKey = tailKey;
    return splitAt(startKey + 1)
        .thenCompose(unused -> splitAt(tailKey))
        .thenCompose(unused -> splitAt(tailKey + TAIL_KEY_COUNT))
        .thenCompose(unused -> splitAt(retiredKey))
        .thenCompose(unused -> sendFromShardAt(retiredKey, List.of()))
        .thenCompose(unused -> sendFromShardAt(tailKey, Collections.nCopies(MESSAGE_COUNT, queue)))
        .thenCompose(unused -> commitMessages(queue))
        .thenCompose(unused -> admin.deleteQueue(queue))
        .thenCompose(
            unused -> pollShardAt(tailKey, shard -> shard.startKey() != tailKey, MAX_POLL_COUNT))
        .thenCompose(unused -> repeatCommits());
  }

  private CompletableFuture<?> splitAt(long key) {
    return admin
        .getClusterStatus(true)
        .thenCompose(
            status ->
                status.shardCount() >= MAX_SHARD_COUNT
                    ? CompletableFuture.allOf()
                    : admin.splitShard(findShard(status, key).shardId(), key))
        .thenCompose(
            unused -> pollShardAt(key, shard -> shard.startKey() == key, MAX_POLL_COUNT / 3))
        .exceptionally(failure -> null);
  }

  private CompletableFuture<Void> pollShardAt(
      long key, Predicate<ClusterStatus.Shard> isDone, int count) {
    return CompletableFuture.runAsync(() -> {}, task -> scheduler.scheduleAfterMs(POLL_MS, task))
        .thenCompose(unused -> admin.getClusterStatus(true))
        .thenCompose(
            status ->
                count == 0 || isDone.test(findShard(status, key))
                    ? CompletableFuture.allOf()
                    : pollShardAt(key, isDone, count - 1));
  }

  /** Sends to {@code queues}, and to the sink, repeats that, and deletes the name. */
  private CompletableFuture<?> sendFromShardAt(long tailKey, List<String> queues) {
    String name = findProducerName(tailKey);
    List<Message> messages = new ArrayList<>(List.of(createMessage(SINK_QUEUE)));
    queues.forEach(queue -> messages.add(createMessage(queue)));
    return client
        .openProducer(name)
        .thenCompose(
            session -> {
              Long previousEpoch = epochsByName.put(name, session.epoch());
              if (previousEpoch != null && session.epoch() <= previousEpoch) {
                scheduler.reportViolation(
                    "P2: producer " + name + " repeats the epoch " + session.epoch());
              }
              Supplier<CompletableFuture<?>> send =
                  () ->
                      client.send(session.id(), session.epoch(), session.nextSequence(), messages);
              return send.get()
                  .thenRun(() -> expectMessages(messages.subList(0, 1)))
                  .thenCompose(
                      unused -> // The name must keep its shard from merging meanwhile.
                      pollShardAt(
                              tailKey,
                              shard -> shard.startKey() != tailKey,
                              scheduler.drawValue(0, 0, MAX_POLL_COUNT)))
                  .thenCompose(
                      unused ->
                          send.get()
                              .whenComplete((receipts, failure) -> checkResend(name, failure)))
                  .thenCompose(
                      unused -> admin.getProducerAdmin().deleteProducer(name, session.epoch()));
            });
  }

  private void checkResend(String name, @Nullable Throwable failure) {
    if (failure != null
        && Throwables.getRootCause(failure) instanceof TillerException exception
        && exception.getCode() == ErrorCode.SESSION_EXPIRED) {
      scheduler.reportViolation("P2: producer " + name + " has lost its session");
    }
  }

  private CompletableFuture<?> commitMessages(String queue) {
    return receiveAndCommit(
        queue,
        delivery -> {
          List<Message> outputs = List.of(createMessage(SINK_QUEUE), createMessage(SINK_QUEUE));
          return client
              .commit(delivery.lease(), StateChange.KEEP, outputs)
              .thenRun(
                  () -> {
                    expectMessages(outputs);
                    commits.add(new Commit(delivery.lease(), outputs));
                  });
        });
  }

  /** A repetition may have an unknown outcome, but must neither be rejected nor stop a shard. */
  private CompletableFuture<?> repeatCommits() {
    for (Commit commit : commits) {
      traffic.observeOutcome(
          client.commit(commit.lease(), StateChange.KEEP, commit.outputs()),
          receipt -> scheduler.addCount("client.merge-repeat.OK", 1),
          failure -> {
            scheduler.addCount("client.merge-repeat." + failure.getCode(), 1);
            if (REJECTIONS.contains(failure.getCode())) {
              scheduler.reportViolation("P6: the repetition of a commit got " + failure);
            }
          });
    }
    commits.clear();
    return CompletableFuture.allOf();
  }

  /** It starts late, so that the holds of its messages outlast their sources. */
  private CompletableFuture<?> consumeSink() {
    if (roundCount < MIN_ROUND_COUNT) {
      return CompletableFuture.allOf();
    }
    return receiveAndCommit(
        SINK_QUEUE,
        delivery -> {
          String key = requireNonNull(delivery.key());
          if (delivery.state() != null) {
            scheduler.reportViolation("P3: " + SINK_QUEUE + " has a second message of " + key);
          }
          deliveredKeys.add(key);
          missingKeys.remove(key);
          return client.commit(delivery.lease(), StateChange.set(new byte[1]), List.of());
        });
  }

  private CompletableFuture<?> receiveAndCommit(
      String queue, Function<Delivery, CompletableFuture<?>> commit) {
    return client
        .receive(queue, new ReceiveOptions(16, Duration.ofMillis(POLL_MS), Duration.ZERO, 1))
        .thenCompose(
            deliveries ->
                CompletableFuture.allOf(
                    deliveries.stream().map(commit).toArray(CompletableFuture<?>[]::new)));
  }

  private void expectMessages(List<Message> messages) {
    messages.stream()
        .map(Message::key)
        .filter(key -> !deliveredKeys.contains(key))
        .forEach(missingKeys::add);
  }

  private Message createMessage(String queue) {
    return Message.of(queue, "key" + ++keyCount, new byte[1]);
  }

  private static String findProducerName(long tailKey) {
    KeyRange tail = new KeyRange(tailKey, tailKey + TAIL_KEY_COUNT);
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "merged-" + number)
        .filter(name -> tail.contains(RouteKeys.ofProducerName(name)))
        .findFirst()
        .orElseThrow();
  }

  private static ClusterStatus.Shard findShard(ClusterStatus status, long key) {
    return status.shards().stream()
        .filter(shard -> shard.startKey() <= key && key < shard.endKey())
        .findFirst()
        .orElseThrow();
  }
}
