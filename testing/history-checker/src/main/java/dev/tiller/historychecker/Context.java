package dev.tiller.historychecker;

import static java.util.Objects.requireNonNull;

import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.client.admin.ClusterStatus.Health;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.TokenGrant;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A formed cluster with its queues, and the state that all workloads share. */
final class Context {
  final Config config;
  final History history;
  final LocalCluster cluster;
  final AdminClient admin;

  /** Has a 3 s timeout, so that faults produce OUTCOME_UNKNOWN. */
  final Endpoint javaEndpoint;

  final List<Integer> queueIds = new ArrayList<>();

  /** True while sends, faults and handler failures are generated. */
  volatile boolean generating = true;

  /** True until the queues are drained. */
  volatile boolean consuming = true;

  /** True once the upgrade's finalization has succeeded, or if there is no upgrade. */
  volatile boolean finalized;

  /** True once the cluster has feature level 4, and its topic, quotas and limits. */
  volatile boolean featuresEnabled;

  final @Nullable String rootToken;
  final @Nullable String applicationToken;
  private final HttpClient httpClient;
  private final Queue<CompletableFuture<Void>> trackedTasks = new ConcurrentLinkedQueue<>();
  private final AtomicLong lastId = new AtomicLong();
  private final ExecutorService executor = Executors.newCachedThreadPool();

  Context(Config config, History history) throws IOException, GeneralSecurityException {
    this.config = config;
    this.history = history;
    finalized = config.previousDistribution() == null;
    cluster = LocalCluster.createCluster(config, history);
    cluster.getBrokerIds().forEach(cluster::startBroker);
    rootToken =
        !config.secured()
            ? null
            : Files.readString(cluster.getSecurityDirectory().resolve("root.token")).trim();
    httpClient = HttpEndpoint.createClient(cluster.getCaFile());
    admin = cluster.connectClient(rootToken, Duration.ofSeconds(8)).getAdminClient();
    var options = new ClusterOptions(config.replicaCount());
    if (!waitUntil(60_000, () -> admin.initCluster(cluster.getAddresses(), options).join() != null)
        || !waitUntil(60_000, this::isClusterHealthy)) {
      throw new IllegalStateException(
          "the cluster did not form; see the logs in " + config.outputDirectory());
    }
    for (String queue : Queues.PERMANENT) {
      int queueId = admin.createQueue(queue, Queues.getOptions(queue)).join().id();
      queueIds.add(queueId);
      history
          .startEvent("queue_id")
          .put("queue", queue)
          .put("queue_id", queueId)
          .recordOutcome(null);
    }
    for (String queue : BulkLoad.QUEUES) {
      int queueId = admin.createQueue(queue, Queues.getOptions(queue)).join().id();
      queueIds.addAll(List.of(queueId, queueId));
    }
    for (String queue :
        Queues.concatenateLists(
            List.of(Queues.EXPIRING, Queues.RECONFIGURED, Queues.TRANSIENT_SOURCE),
            Queues.OTHER_CLIENTS)) {
      queueIds.add(admin.createQueue(queue, Queues.getOptions(queue)).join().id());
    }
    applicationToken = config.secured() ? createToken("application") : null;
    javaEndpoint = new JavaEndpoint(connectClient(Duration.ofSeconds(3)));
  }

  long allocateId() {
    return lastId.incrementAndGet();
  }

  String allocateUid() {
    return "m" + allocateId();
  }

  String createToken(String name) {
    return admin
        .createToken(name, List.of(new TokenGrant(Queues.PREFIX, true, true, false)))
        .join();
  }

  TillerClient connectClient(Duration timeout) {
    return cluster.connectClient(applicationToken, timeout);
  }

  HttpEndpoint getHttpEndpoint(int broker) {
    return getHttpEndpoint(broker, Duration.ofSeconds(12));
  }

  HttpEndpoint getHttpEndpoint(int broker, Duration timeout) {
    return getHttpEndpoint(broker, applicationToken, timeout);
  }

  HttpEndpoint getHttpEndpoint(int broker, @Nullable String token, Duration timeout) {
    return new HttpEndpoint(httpClient, broker, cluster.getHttpAddress(broker), token, timeout);
  }

  Endpoint chooseEndpoint(Random random) {
    return random.nextBoolean()
        ? javaEndpoint
        : getHttpEndpoint(chooseItem(random, cluster.getBrokerIds()));
  }

  /** Returns whether every broker is ready and every shard has a leader and all its replicas. */
  boolean isClusterHealthy() {
    return cluster.getBrokerIds().stream()
            .allMatch(
                broker ->
                    getHttpEndpoint(broker, rootToken, Duration.ofSeconds(2))
                        .passesProbe("/readyz"))
        && admin.getClusterStatus(false).join().shards().stream()
            .allMatch(shard -> shard.health() == Health.HEALTHY || shard.health() == Health.MOVING);
  }

  /** Runs {@code task} on its own thread. An exception is recorded and fails the run. */
  CompletableFuture<Void> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, executor)
        .exceptionally(
            failure -> {
              failure.printStackTrace(System.err);
              history.startEvent("harness_error").recordOutcome(failure);
              return null;
            });
  }

  /** Starts a task for which {@link #waitForTrackedTasks} waits. */
  void startTrackedTask(Runnable task) {
    trackedTasks.add(startTask(task));
  }

  void waitForTrackedTasks() {
    trackedTasks.forEach(CompletableFuture::join);
  }

  /** Records {@code call} until its result is final, for at most 120 s, and returns that result. */
  String repeatCall(String type, Consumer<History.Event> call) {
    AtomicReference<String> result = new AtomicReference<>("OUTCOME_UNKNOWN");
    waitUntil(
        120_000,
        () ->
            !History.isRetryable(
                result.updateAndGet(unused -> history.startEvent(type).recordCall(call))));
    return requireNonNull(result.get());
  }

  /**
   * Requires 10 consecutive empty polls, because the counts are not a snapshot and omit outputs in
   * transit.
   */
  boolean waitUntilQueuesEmpty(MessageAdmin messageAdmin, List<String> queues, long timeoutMs) {
    History.Event event = history.startEvent("queue_drain");
    Map<String, String> nonEmptyQueues = new HashMap<>();
    AtomicInteger emptyPollCount = new AtomicInteger();
    boolean empty =
        waitUntil(
            timeoutMs,
            () -> {
              nonEmptyQueues.clear();
              for (String queue : queues) {
                QueueStats stats = messageAdmin.getQueueStats(queue).join();
                if (stats.ready() != 0 || stats.leased() != 0 || stats.delayed() != 0) {
                  nonEmptyQueues.put(queue, stats.toString());
                }
              }
              return emptyPollCount.updateAndGet(count -> nonEmptyQueues.isEmpty() ? count + 1 : 0)
                  >= 10;
            });
    event.put("empty", empty).put("non_empty_queues", nonEmptyQueues).recordOutcome(null);
    return empty;
  }

  /**
   * Returns whether the load lasts and {@code queues} have fewer than {@code backlogCount} ready
   * messages.
   */
  boolean isBelowBacklog(List<String> queues, long backlogCount) {
    return generating
        && queues.stream()
                .mapToLong(queue -> admin.getMessageAdmin().getQueueStats(queue).join().ready())
                .sum()
            < backlogCount;
  }

  static Map<String, byte[]> readAllStates(MessageAdmin messageAdmin, String queue) {
    Map<String, byte[]> states = new HashMap<>();
    waitUntil(
        60_000,
        () -> {
          String cursor = null;
          do {
            var page = messageAdmin.listStates(queue, cursor, 10_000).join();
            page.items().forEach(item -> states.put(item.key(), item.state()));
            cursor = page.nextCursor();
          } while (cursor != null);
          return true;
        });
    return states;
  }

  /**
   * Repeats {@code step} while {@code condition} holds, with a generator seeded by the run's seed
   * and {@code name}.
   */
  CompletableFuture<Void> startLoop(String name, BooleanSupplier condition, Consumer<Random> step) {
    Random random = new Random((config.seed() * 1_000_003 + name.hashCode()) * 0x9E3779B97F4A7C15L);
    return startTask(
        () -> {
          while (condition.getAsBoolean()) {
            step.accept(random);
          }
        });
  }

  /** Sleeps for {@code durationMs} at the default send rate, and longer at a lower one. */
  void sleepScaledMs(int durationMs) {
    sleepMs(durationMs * 150L / config.sendsPerSecond());
  }

  static <T> T chooseItem(Random random, List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** Polls {@code condition} and returns false after {@code timeoutMs}. */
  static boolean waitUntil(long timeoutMs, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeoutMs * 1_000_000;
    while (System.nanoTime() < deadlineNanos) {
      try {
        if (condition.getAsBoolean()) {
          return true;
        }
      } catch (TillerException | CompletionException unavailable) {
        // A failed request counts as a false condition.
      }
      sleepMs(200);
    }
    return false;
  }

  static void sleepMs(long durationMs) {
    try {
      Thread.sleep(durationMs);
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
