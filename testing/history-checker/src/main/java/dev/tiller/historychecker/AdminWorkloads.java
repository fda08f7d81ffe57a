package dev.tiller.historychecker;

import static dev.tiller.historychecker.Context.chooseItem;
import static dev.tiller.historychecker.Context.sleepMs;
import static dev.tiller.historychecker.Context.waitUntil;

import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.RedriveOptions;
import dev.tiller.client.admin.RedriveResult;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Operator actions that run concurrently with the faults. */
final class AdminWorkloads {
  private record Token(String name, String secret) {}

  private final Context context;
  private final History history;
  private final AdminClient admin;
  private final Consumers consumers;
  private final Producers.AnonymousSender sender;
  private final List<Token> revokedTokens = new CopyOnWriteArrayList<>();
  private int queueGeneration;
  private @Nullable String redriveCursor;

  AdminWorkloads(Context context, Consumers consumers, Producers.AnonymousSender sender) {
    this.context = context;
    this.consumers = consumers;
    this.sender = sender;
    history = context.history;
    admin = context.admin;
  }

  /** Requests a split, replica move or leader transfer of a shard that holds a workload queue. */
  void reconfigureShard(Random random) {
    sleepMs(random.nextInt(2 * context.config.reconfigureIntervalMs()));
    long routeKey =
        ((long) chooseItem(random, context.queueIds) << 32)
            | Integer.toUnsignedLong(random.nextInt());
    history
        .startEvent("reconfigure")
        .put("action", "status")
        .recordCall(
            event -> {
              ClusterStatus status = admin.getClusterStatus(true).join();
              event.put(
                  "placement",
                  status.shards().stream()
                      .map(shard -> List.of(shard.shardId(), shard.replicaIds()))
                      .toList());
              event.put(
                  "ranges",
                  status.shards().stream()
                      .map(shard -> List.of(shard.startKey(), shard.endKey()))
                      .toList());
              for (ClusterStatus.Shard shard : status.shards()) {
                if (routeKey < shard.startKey()
                    || routeKey >= shard.endKey()
                    || shard.replicaIds().isEmpty()) {
                  continue;
                }
                List<Integer> targets = new ArrayList<>(context.cluster.getBrokerIds());
                targets.removeAll(shard.replicaIds());
                int replica = chooseItem(random, shard.replicaIds());
                int choice = random.nextInt(5);
                if (choice < 2
                    && (status.shardCount() >= context.config.maxShardCount()
                        || random.nextInt(1000) > context.config.reconfigureIntervalMs() / 2)) {
                  choice = 4; // Spreads the splits over the run.
                }
                event.put("shard", shard.shardId());
                if (choice < 2) {
                  event.put("action", "split");
                  (random.nextInt(5) == 0
                          ? admin.splitShardIntoParts(shard.shardId(), 3)
                          : admin.splitShard(shard.shardId(), routeKey))
                      .join();
                } else if (choice < 4 && !targets.isEmpty()) {
                  event.put("action", "move");
                  admin.moveReplica(shard.shardId(), replica, chooseItem(random, targets)).join();
                } else {
                  event.put("action", "transfer_leader");
                  admin.transferLeader(shard.shardId(), replica).join();
                }
              }
            });
  }

  /** Records why shards have no leader, and the machine's load average, to explain stalls. */
  void recordWaitingShards() {
    sleepMs(1000);
    history
        .startEvent("status")
        .put("load_average", ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage())
        .recordCall(
            event ->
                event.put(
                    "waiting",
                    admin.getClusterStatus(false).join().shards().stream()
                        .filter(shard -> shard.health() == ClusterStatus.Health.WAITING)
                        .map(shard -> List.of(shard.shardId(), shard.replicaIds(), shard.reason()))
                        .toList()));
  }

  void drainBroker(Random random) {
    if (waitUntil(20_000 + random.nextInt(30_000), () -> !context.generating)) {
      return;
    }
    int brokerId = chooseItem(random, context.cluster.getBrokerIds());
    history
        .startEvent("broker_drain")
        .put("broker", brokerId)
        .recordCall(
            event -> {
              admin.drainBroker(brokerId).join();
              event.put(
                  "completed",
                  waitUntil(
                      25_000,
                      () ->
                          admin.getClusterStatus(false).join().brokers().stream()
                              .anyMatch(
                                  broker ->
                                      broker.brokerId() == brokerId
                                          && broker.replicaCount() == 0)));
            });
    waitUntil(60_000, () -> admin.cancelDrain(brokerId).thenApply(cancelled -> true).join());
  }

  void redriveMessages(Random random) {
    sleepMs(random.nextInt(1000));
    history
        .startEvent("redrive")
        .recordCall(
            event -> {
              RedriveResult result =
                  admin
                      .getMessageAdmin()
                      .redriveMessages(
                          Queues.DEAD_LETTER,
                          RedriveOptions.DEFAULT
                              .withCursor(redriveCursor)
                              .withMaxCount(1 + random.nextInt(100)),
                          count -> {})
                      .join();
              event
                  .put("count", result.movedCount())
                  .put("cursor", result.cursor())
                  .put("failure", result.failure() == null ? null : result.failure().toString());
              redriveCursor = result.cursor();
            });
  }

  void retryParkedKeys(Random random) {
    sleepMs(random.nextInt(500));
    history
        .startEvent("retry_parked")
        .recordCall(
            event -> {
              List<CompletableFuture<Void>> retries =
                  admin.getMessageAdmin().listKeys(Queues.PARKED, true, 100).join().stream()
                      .filter(key -> key.status() == KeyInfo.Status.PARKED)
                      .map(key -> admin.getMessageAdmin().retryHead(key.headReference()))
                      .toList();
              event.put("count", retries.size());
              retries.forEach(CompletableFuture::join);
            });
  }

  /**
   * Purges ready, leased and delayed messages, commits the revoked leases, then consumes new
   * messages.
   */
  void runPurgeCycle(Random random) {
    sendToPurgedQueue(random, "purgeable");
    var leasedRuns = consumers.receiveRuns(context.javaEndpoint, Queues.PURGED, 1, 20_000);
    waitUntil(
        120_000,
        () ->
            History.isSuccess(
                history
                    .startEvent("purge")
                    .recordCall(
                        event ->
                            admin
                                .getMessageAdmin()
                                .purgeQueue(Queues.PURGED, count -> {})
                                .join())));
    leasedRuns.forEach(run -> consumers.commitUntilResolved(run.get(0)));
    Set<String> pendingUids = sendToPurgedQueue(random, "normal");
    // The next purge starts only after these are committed, so it cannot mask their loss.
    while (context.generating && !pendingUids.isEmpty()) {
      consumers.consumeQueue(Queues.PURGED).forEach(pendingUids::remove);
    }
  }

  /**
   * Creates the queue, commits one message of key k0, leaves a second message, and deletes the
   * queue.
   */
  void runRecreateCycle(Random random) {
    int generation = ++queueGeneration;
    String queue = Queues.RECREATED;
    waitUntil(
        120_000,
        () ->
            History.isSuccess(
                history
                    .startEvent("queue_create")
                    .put("generation", generation)
                    .recordCall(
                        event ->
                            event.put(
                                "queue_id",
                                admin.createQueue(queue, Queues.getOptions(queue)).join().id()))));
    for (int index = 0; index < 3; index++) {
      sender
          .sendMessage(new TestMessage("g" + generation + "." + index, queue, "k0"), "purgeable")
          .join();
    }
    history
        .startEvent("recreated_delivery")
        .put("generation", generation)
        .recordCall(
            event -> {
              for (var message : context.javaEndpoint.receiveMessages(queue, 1, 1, 5000, 1000)) {
                event
                    .put("uid", message.getUid())
                    .put("queue", queue)
                    .put("key", message.key())
                    .put("token", message.token())
                    .put("message_id", message.messageId())
                    .put("state", message.state());
                context.javaEndpoint.commitLease(
                    new Endpoint.Commit(message.lease(), "generation " + generation, List.of()));
              }
            });
    waitUntil(
        120_000,
        () ->
            !History.isRetryable(
                history
                    .startEvent("queue_delete")
                    .put("generation", generation)
                    .recordCall(event -> admin.deleteQueue(queue).join())));
    sleepMs(1000 + random.nextInt(2000));
  }

  /**
   * Creates a token, uses it on every broker, possibly rotates it, revokes it, and uses it again on
   * the same connections.
   */
  void runRevocationCycle(Random random) {
    sleepMs(random.nextInt(2000));
    String name = "temporary-" + context.allocateId();
    AtomicReference<String> secret = new AtomicReference<>();
    history
        .startEvent("token_create")
        .put("name", name)
        .recordCall(event -> secret.set(context.createToken(name)));
    String createdSecret = secret.get();
    if (createdSecret == null) {
      return;
    }
    Token created = new Token(name, createdSecret);
    Token token =
        context.featuresEnabled && random.nextBoolean() ? rotateToken(random, created) : created;
    try (TillerClient client =
        context.cluster.connectClient(token.secret(), Duration.ofSeconds(1))) {
      List<Endpoint> endpoints = getTokenEndpoints(token);
      endpoints.add(new JavaEndpoint(client));
      probeToken(random, token, endpoints);
      waitUntil(
          120_000,
          () ->
              !History.isRetryable(
                  history
                      .startEvent("token_revoke")
                      .put("name", name)
                      .recordCall(event -> admin.revokeToken(name).join())));
      revokedTokens.add(token);
      probeToken(random, token, endpoints);
    }
  }

  /** Rotates {@code token}, finishes or cancels that, and returns the secret that stays valid. */
  private Token rotateToken(Random random, Token token) {
    String name = token.name();
    AtomicReference<String> secret = new AtomicReference<>();
    history
        .startEvent("token_rotate")
        .put("name", name)
        .recordCall(event -> secret.set(admin.rotateToken(name).join()));
    String newSecret = secret.get();
    if (newSecret == null) {
      return token;
    }
    boolean finish = random.nextBoolean();
    Token retained = new Token(name, finish ? newSecret : token.secret());
    Token revoked = new Token(name + " (rotated)", finish ? token.secret() : newSecret);
    try (TillerClient client =
        context.cluster.connectClient(revoked.secret(), Duration.ofSeconds(1))) {
      List<Endpoint> endpoints = getTokenEndpoints(revoked);
      endpoints.add(new JavaEndpoint(client));
      probeValidSecret(random, endpoints);
      probeValidSecret(random, getTokenEndpoints(retained));
      context.repeatCall(
          "token_revoke",
          event -> {
            event.put("name", revoked.name());
            (finish ? admin.finishTokenRotation(name) : admin.cancelTokenRotation(name)).join();
          });
      revokedTokens.add(revoked);
      probeToken(random, revoked, endpoints);
      probeValidSecret(random, getTokenEndpoints(retained));
    }
    return retained;
  }

  private void probeValidSecret(Random random, List<Endpoint> endpoints) {
    for (Endpoint endpoint : endpoints) {
      history
          .startEvent("expectation")
          .put("step", "valid_secret")
          .put("via", endpoint.getName())
          .put("expected", "OK")
          .recordCall(event -> endpoint.readState(chooseItem(random, Queues.PIPELINE), "k0"));
    }
  }

  /** Uses one of the three most recently revoked tokens on every broker. */
  void probeRevokedToken(Random random) {
    context.sleepScaledMs(400);
    int tokenCount = revokedTokens.size();
    if (tokenCount > 0) {
      Token token = revokedTokens.get(tokenCount - 1 - random.nextInt(Math.min(3, tokenCount)));
      probeToken(random, token, getTokenEndpoints(token));
    }
  }

  private List<Endpoint> getTokenEndpoints(Token token) {
    List<Endpoint> endpoints = new ArrayList<>();
    for (int broker : context.cluster.getBrokerIds()) {
      endpoints.add(context.getHttpEndpoint(broker, token.secret(), Duration.ofSeconds(1)));
    }
    return endpoints;
  }

  private void probeToken(Random random, Token token, List<Endpoint> endpoints) {
    endpoints.stream()
        .map(
            endpoint -> {
              String queue = chooseItem(random, Queues.PIPELINE);
              String key = Queues.chooseKey(random);
              return context.startTask(
                  () ->
                      history
                          .startEvent("token_use")
                          .put("name", token.name())
                          .put("via", endpoint.getName())
                          .put("queue", queue)
                          .put("key", key)
                          .recordCall(event -> event.put("state", endpoint.readState(queue, key))));
            })
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Returns the uids that were reported saved. */
  private Set<String> sendToPurgedQueue(Random random, String kind) {
    Set<String> savedUids = ConcurrentHashMap.newKeySet();
    List<CompletableFuture<Void>> sends = new ArrayList<>();
    for (int index = 0; index < 24; index++) {
      int delayMs = index % 2 == 0 ? 1 + random.nextInt(index % 8 == 0 ? 2500 : 200) : 0;
      TestMessage message =
          new TestMessage(
              context.allocateUid(), Queues.PURGED, Queues.chooseKey(random), delayMs, "");
      sends.add(
          sender
              .sendMessage(message, kind)
              .thenAccept(
                  result -> {
                    if (History.isSuccess(result)) {
                      savedUids.add(message.uid());
                    }
                  }));
    }
    sends.forEach(CompletableFuture::join);
    return savedUids;
  }
}
