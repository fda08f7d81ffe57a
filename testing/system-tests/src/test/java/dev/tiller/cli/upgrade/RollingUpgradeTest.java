package dev.tiller.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.tiller.cli.http.HttpCaller;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BackupLocation;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.ProducerAdmin;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.RestoreOptions;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.protocol.RouteKeys;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Follows "Restart and upgrade" in docs/operations.md with real brokers of releases 0.3 and 0.4,
 * under load from the same release's client.
 */
class RollingUpgradeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final String RELEASE_3_COMMIT = "ef950c09";
  private static final String RELEASE_4_COMMIT = "33602f05";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({RELEASE_3_COMMIT + ", 3", RELEASE_4_COMMIT + ", 4"})
  void upgradeWithARollbackAndAKillLosesNothing(String commit, int previousLevel)
      throws IOException, URISyntaxException {
    String previousClassPath = buildClassPath(commit);
    Path stopFile = directory.resolve("stop");
    Path loadLog = directory.resolve("load.log");
    try (LocalCluster cluster =
            LocalCluster.builder(3)
                .configureBrokers(broker -> broker.setClassPath(previousClassPath))
                .start();
        TillerClient client = cluster.createClientBuilder().requestTimeout(TIMEOUT).build()) {
      AdminClient admin = client.getAdminClient();
      createQueuesInSeparateShards(admin);
      try (ChildProcess load = startLoad(cluster, previousClassPath, stopFile, loadLog)) {
        upgradeBroker(cluster.getBroker(0));
        assertThatThrownBy(admin.upgradeCluster()::join).hasMessageContaining("CONFLICT");
        upgradeBroker(cluster.getBroker(1));
        rollBackBroker(cluster.getBroker(0), previousClassPath);
        upgradeBroker(cluster.getBroker(2));
        upgradeBroker(cluster.getBroker(0));
        assertThat(readStatus(admin).featureLevel()).isEqualTo(previousLevel);

        finalizeWithAKill(cluster, admin);

        LocalBroker oldBroker = cluster.addBroker();
        waitUntil(() -> oldBroker.readLogTail().contains("requires protocol version 5"));
        assertThat(readStatus(admin).brokers()).hasSize(3);
        Files.createFile(stopFile);
        waitUntil(() -> !load.isAlive());
        assertThat(load.getExitCode()).as(Files.readString(loadLog)).hasValue(0);
        System.out.print(Files.readString(loadLog));
      }
      cluster.requireNoCrash();
    }
  }

  @Test
  void clusterThatIsFormedWithAnOldBrokerRefusesNewFeatures() throws IOException {
    String previousClassPath = buildClassPath(RELEASE_3_COMMIT);
    try (LocalCluster cluster =
            LocalCluster.builder(3)
                .configureBrokers(
                    broker ->
                        broker.setClassPath(
                            broker.getIndex() == 0
                                ? ChildProcess.getClassPath()
                                : previousClassPath))
                .start();
        TillerClient client = cluster.createClientBuilder().requestTimeout(TIMEOUT).build()) {
      AdminClient admin = client.getAdminClient();
      waitUntil(
          () -> {
            admin.transferLeader(RouteKeys.CONTROLLER_SHARD_ID, 2).join();
            return readStatus(admin).controllerLeaderId() == 2;
          });

      assertThatThrownBy(
              admin.createBackup(
                      BackupLocation.ofDirectory(directory.toString()), 0, progress -> {})
                  ::join)
          .hasMessageContaining("tiller cluster upgrade");
      assertThatThrownBy(admin.upgradeCluster()::join).hasMessageContaining("the previous release");
      verifyMessageFeaturesAreRefused(client);
    }
  }

  @Test
  void restoreOnBrokersOfTwoReleasesIsRefused() {
    String previousClassPath = buildClassPath(RELEASE_4_COMMIT);
    LocalCluster.Builder builder =
        LocalCluster.builder(3)
            .configureBrokers(
                broker ->
                    broker.setClassPath(
                        broker.getIndex() == 2 ? previousClassPath : ChildProcess.getClassPath()))
            .restoreFrom(
                RestoreOptions.of(BackupLocation.ofDirectory(directory.toString())),
                progress -> {});

    assertThatThrownBy(() -> builder.start().close())
        .hasStackTraceContaining("runs an earlier release");
  }

  /** The client is paused before the upgrade, so no broker knows of it and delays the merge. */
  @Test
  void clientOfRelease3ReachesAShardThatMergedWhileItWasPaused()
      throws IOException, URISyntaxException {
    String previousClassPath = buildClassPath(RELEASE_3_COMMIT);
    Path queueFile = directory.resolve("queue");
    Path logFile = directory.resolve("client.log");
    try (LocalCluster cluster =
            LocalCluster.builder(1)
                .configureBrokers(broker -> broker.setClassPath(previousClassPath))
                .start();
        TillerClient client = cluster.createClientBuilder().requestTimeout(TIMEOUT).build()) {
      AdminClient admin = client.getAdminClient();
      admin.setBalancingEnabled(false).join();
      admin.createQueue("kept", QueueOptions.DEFAULT).join();
      int queueId = admin.createQueue("deleted", QueueOptions.DEFAULT).join().id();
      long splitKey = RouteKeys.ofHash(queueId, 1);
      splitShardAt(admin, splitKey);
      ClusterStatus.Shard retired = findShard(admin, splitKey);
      String name =
          IntStream.iterate(0, index -> index + 1)
              .mapToObj(index -> "producer" + index)
              .filter(candidate -> RouteKeys.ofProducerName(candidate) >= splitKey)
              .filter(candidate -> RouteKeys.ofProducerName(candidate) < retired.endKey())
              .findFirst()
              .orElseThrow();
      List<String> arguments = List.of(cluster.getBootstrap(), name, queueFile.toString());
      try (ChildProcess oldClient =
          startProgram(MergeClient.class, previousClassPath, arguments, logFile)) {
        waitUntil(() -> Files.readString(logFile).contains(MergeClient.READY_LINE));
        oldClient.pause();
        LocalBroker broker = cluster.getBroker(0);
        broker.getProcess().terminate().join();
        broker.setClassPath(ChildProcess.getClassPath());
        broker.putSetting("control.planner.merge-delay-ms", "100").start();
        waitUntilProbePasses(broker, "/readyz");
        waitUntil(() -> admin.upgradeCluster().thenApply(unused -> true).join());
        ProducerAdmin producers = admin.getProducerAdmin();
        producers.deleteProducer(name, producers.describeProducer(name).join().epoch()).join();
        admin.deleteQueue("deleted").join();
        waitUntil(() -> findShard(admin, splitKey).startKey() < splitKey);

        QueueInfo queue =
            IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> admin.createQueue("later" + index, QueueOptions.DEFAULT).join())
                .filter(candidate -> RouteKeys.ofHash(candidate.id(), 0) > splitKey)
                .filter(candidate -> RouteKeys.ofHash(candidate.id(), 0) < retired.endKey())
                .findFirst()
                .orElseThrow();
        Files.writeString(queueFile, queue.name());
        oldClient.resume();
        waitUntil(() -> !oldClient.isAlive());

        assertThat(oldClient.getExitCode()).as(Files.readString(logFile)).hasValue(0);
        assertThat(admin.getMessageAdmin().getQueueStats(queue.name()).join().committedTotal())
            .isOne();
      }
    }
  }

  /** An old leader would answer {@code INVALID_REQUEST}, about a field that nobody set. */
  private static void verifyMessageFeaturesAreRefused(TillerClient client) {
    AdminClient admin = client.getAdminClient();
    long routeKey =
        RouteKeys.ofKey(
            admin.createQueue("jobs", QueueOptions.DEFAULT).join().id(),
            ByteString.copyFromUtf8("k"));
    waitUntil(
        () -> {
          ClusterStatus.Shard shard = findShard(admin, routeKey);
          admin.transferLeader(shard.shardId(), 2).join();
          return shard.leaderId() == 2;
        });
    LowLevelClient requests = client.getLowLevelClient();
    Message message = Message.of("jobs", "k", new byte[0]);
    Message expiring = message.withTtl(Duration.ofMinutes(1));
    long epoch = requests.openProducer("source", 0).join().epoch();
    requests.send("source", epoch, 1, List.of(message)).join();
    String lease =
        requests
            .receive("jobs", ReceiveOptions.DEFAULT.withWaitTime(TIMEOUT))
            .join()
            .get(0)
            .lease();

    assertThat(
            List.<CompletableFuture<?>>of(
                requests.send("source", epoch, 2, List.of(expiring)),
                requests.commit(lease, 1, StateChange.KEEP, List.of(expiring), List.of()),
                requests.defer(lease, Duration.ofSeconds(1))))
        .allSatisfy(
            result -> assertThatThrownBy(result::join).hasMessageContaining("UNSUPPORTED_VERSION"));

    requests.release(lease).join();
    BlockingQueue<Throwable> errors = new LinkedBlockingQueue<>();
    try (Worker unused =
        client
            .newWorker("jobs")
            .onError(errors::add)
            .start(
                (received, transaction) -> {
                  if (received.attempt() == 1) {
                    transaction.setTimer("deadline", Duration.ofSeconds(1), new byte[0]);
                  } else {
                    transaction.defer(Duration.ofSeconds(1));
                  }
                })) {
      waitUntil(() -> errors.size() >= 2);
    }
    assertThat(errors)
        .allSatisfy(error -> assertThat(error).hasMessageContaining("UNSUPPORTED_VERSION"));
  }

  private static ClusterStatus.Shard findShard(AdminClient admin, long routeKey) {
    return readStatus(admin).shards().stream()
        .filter(shard -> shard.startKey() <= routeKey && routeKey < shard.endKey())
        .findAny()
        .orElseThrow();
  }

  private static String buildClassPath(String commit) {
    return ChildProcess.runUtility("../build-previous-release", commit)
        .lines()
        .reduce((previous, next) -> next)
        .map(libraryDirectory -> libraryDirectory + "/*")
        .orElseThrow();
  }

  private static void createQueuesInSeparateShards(AdminClient admin) {
    for (String queue : UpgradeLoad.QUEUES) {
      int queueId = admin.createQueue(queue, QueueOptions.DEFAULT).join().id();
      splitShardAt(admin, RouteKeys.ofHash(queueId, 1 << 31));
    }
  }

  private static void splitShardAt(AdminClient admin, long splitKey) {
    waitUntil(
        () -> {
          ClusterStatus.Shard shard = findShard(admin, splitKey);
          if (shard.startKey() != splitKey) {
            admin.splitShard(shard.shardId(), splitKey).join();
          }
          return shard.startKey() == splitKey;
        });
  }

  private static ChildProcess startLoad(
      LocalCluster cluster, String previousClassPath, Path stopFile, Path logFile)
      throws URISyntaxException {
    List<String> arguments = List.of(cluster.getBootstrap(), stopFile.toString());
    return startProgram(UpgradeLoad.class, previousClassPath, arguments, logFile);
  }

  private static ChildProcess startProgram(
      Class<?> mainClass, String previousClassPath, List<String> arguments, Path logFile)
      throws URISyntaxException {
    Path testClasses =
        Path.of(mainClass.getProtectionDomain().getCodeSource().getLocation().toURI());
    return ChildProcess.start(
        ChildProcess.buildJavaCommand(
            previousClassPath + File.pathSeparator + testClasses,
            List.of("-Xmx256m"),
            mainClass.getName(),
            arguments),
        Map.of(),
        logFile);
  }

  private static void upgradeBroker(LocalBroker broker) {
    stopBroker(broker);
    broker.setClassPath(ChildProcess.getClassPath()).start();
    waitUntilProbePasses(broker, "/readyz");
  }

  private static void rollBackBroker(LocalBroker broker, String previousClassPath) {
    stopBroker(broker);
    Directories.deleteRecursively(broker.getDataDirectory());
    broker.setClassPath(previousClassPath).start();
    waitUntilProbePasses(broker, "/readyz");
  }

  /** Kills the controller's leader once it has committed the first of the two steps. */
  private static void finalizeWithAKill(LocalCluster cluster, AdminClient admin) {
    cluster.getBrokers().forEach(broker -> waitUntilProbePasses(broker, "/safe-to-stop"));
    waitUntil(
        () -> readStatus(admin).brokers().stream().noneMatch(broker -> broker.release().isEmpty()));
    CompletableFuture<Void> upgrade = admin.upgradeCluster();
    waitUntil(() -> readStatus(admin).requiredProtocolVersion() == 5);
    LocalBroker leader = cluster.getBroker(readStatus(admin).controllerLeaderId() - 1);
    leader.getProcess().kill();
    leader.start();

    upgrade.join();

    assertThat(readStatus(admin).featureLevel()).isEqualTo(5);
    waitUntilProbePasses(leader, "/readyz");
  }

  private static void stopBroker(LocalBroker broker) {
    waitUntilProbePasses(broker, "/safe-to-stop");
    broker.getProcess().terminate().join();
  }

  private static ClusterStatus readStatus(AdminClient admin) {
    return admin.getClusterStatus(true).join();
  }

  private static void waitUntilProbePasses(LocalBroker broker, String path) {
    HttpCaller caller = HttpCaller.forBroker(broker);
    waitUntil(() -> caller.get(path).status() == 200);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(20)).ignoreExceptions().until(condition);
  }
}
