package dev.tiller.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.Tiller;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.RestoreOptions;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Json;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.protocol.RouteKeys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * Backs up real brokers while a pipeline runs, and restores them. Each key's messages are numbered,
 * and its state in both queues is the last number, so a gap or a repetition marks it as broken.
 */
@ExtendWith(S3Server.Resolver.class)
class BackupUnderLoadTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String INPUT = "input";
  private static final String OUTPUT = "output";
  private static final String S3_URL = "s3://backups/under-load";
  private static final int KEY_COUNT = 200;
  private static final int BROKEN_STATE = -1_000_000_000;

  private record Result(int exitCode, String output) {
    JsonNode parseLastLine() throws IOException {
      assertThat(exitCode).as(output).isZero();
      return Json.MAPPER.readTree(output.lines().reduce((first, last) -> last).orElseThrow());
    }
  }

  private final S3Server server;
  @TempDir Path directory;

  BackupUnderLoadTest(S3Server server) {
    this.server = server;
  }

  @Test
  void restoresToAgreeingTotalsAndStates() throws IOException {
    Path backups = directory.resolve("backups");
    int savedBeforeS3;
    int savedBeforeDirectory;
    JsonNode created;
    try (LocalCluster cluster = buildCluster(4).start();
        TillerClient client = cluster.createClientBuilder().requestTimeout(TIMEOUT).build()) {
      client.getAdminClient().createQueue(INPUT, QueueOptions.DEFAULT).join();
      client.getAdminClient().createQueue(OUTPUT, QueueOptions.DEFAULT).join();
      AtomicInteger savedRounds = new AtomicInteger();
      AtomicBoolean isStopped = new AtomicBoolean();
      CompletableFuture<Void> load =
          CompletableFuture.runAsync(
              () -> sendRounds(client, savedRounds, isStopped), task -> new Thread(task).start());
      try (Worker unused = startWorker(client)) {
        String bootstrap = "--bootstrap=" + cluster.getBootstrap();
        await().atMost(TIMEOUT).until(() -> savedRounds.get() >= 20);
        savedBeforeS3 = savedRounds.get();
        Callable<Boolean> areChangesComplete = startSplitAndMove(client.getAdminClient());
        created = runCommand("backup", "create", "--to=" + S3_URL, bootstrap).parseLastLine();
        await().atMost(TIMEOUT).until(areChangesComplete);
        cluster.getBroker(2).getProcess().kill();
        savedBeforeDirectory = savedRounds.get();
        runCommand("backup", "create", "--to=" + backups, bootstrap).parseLastLine();
      } finally {
        isStopped.set(true);
      }
      load.join();
      assertThat(findFiles(cluster, S3_URL)).as("the audit line").isNotEmpty();
      assertThat(findFiles(cluster, S3Server.CREDENTIAL_PREFIX)).isEmpty();
    }

    JsonNode listed = runCommand("backup", "list", "--from=" + S3_URL).parseLastLine();
    assertThat(listed.at("/backups/0/backup_id")).isEqualTo(created.get("backup_id"));
    JsonNode verified = runCommand("backup", "verify", "--from=" + S3_URL).parseLastLine();
    assertThat(verified.get("size_bytes")).isEqualTo(created.get("total_bytes"));
    verifyRestore(buildCluster(3), S3_URL, 0, savedBeforeS3);
    verifyRestore(buildCluster(1), backups.toString(), 1, savedBeforeDirectory);

    Path damagedFile = damageLargestFile(backups);
    Result damaged = runCommand("backup", "verify", "--from=" + backups);
    assertThat(damaged.exitCode()).isEqualTo(1);
    assertThat(damaged.output()).contains(damagedFile + " is damaged");
  }

  /** Splits the input and moves a replica of the output. Returns the test for their end. */
  private static Callable<Boolean> startSplitAndMove(AdminClient admin) {
    admin.setBalancingEnabled(false).join();
    long splitKey = RouteKeys.ofHash(admin.getQueue(INPUT).join().id(), 1 << 31);
    long outputKey = RouteKeys.ofHash(admin.getQueue(OUTPUT).join().id(), 0);
    ClusterStatus.Shard output = findShard(admin, outputKey);
    int targetId =
        IntStream.rangeClosed(1, 4)
            .filter(id -> !output.replicaIds().contains(id))
            .findAny()
            .orElseThrow();
    startWhenIdle(() -> admin.splitShard(findShard(admin, splitKey).shardId(), splitKey));
    startWhenIdle(() -> admin.moveReplica(output.shardId(), output.leaderId(), targetId));
    return () ->
        findShard(admin, splitKey).startKey() == splitKey
            && !findShard(admin, outputKey).replicaIds().contains(output.leaderId());
  }

  /** A change that the balancer has begun, or the split, may still occupy the shard. */
  private static void startWhenIdle(Supplier<CompletableFuture<?>> change) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsMatching(failure -> String.valueOf(failure).contains("in progress"))
        .untilAsserted(() -> change.get().join());
  }

  private static ClusterStatus.Shard findShard(AdminClient admin, long routeKey) {
    return admin.getClusterStatus(true).join().shards().stream()
        .filter(shard -> shard.startKey() <= routeKey && routeKey < shard.endKey())
        .findAny()
        .orElseThrow();
  }

  private void verifyRestore(
      LocalCluster.Builder builder, String location, int replicaCount, int savedRounds)
      throws IOException {
    RestoreOptions options =
        RestoreOptions.of(Locations.parseLocation(location, server.getEnvironment()))
            .withReplicaCount(replicaCount);
    try (LocalCluster cluster = builder.restoreFrom(options, progress -> {}).start();
        TillerClient client = cluster.createClientBuilder().requestTimeout(TIMEOUT).build();
        Worker worker = startWorker(client)) {
      await().atMost(TIMEOUT).until(() -> isDrained(client, INPUT) && isDrained(client, OUTPUT));

      List<Integer> states = readStates(client, INPUT);
      assertThat(states).allMatch(state -> state >= savedRounds);
      assertThat(readStates(client, OUTPUT)).isEqualTo(states);
      long messageCount = states.stream().mapToLong(state -> state).sum();
      for (String queue : List.of(INPUT, OUTPUT)) {
        assertThat(getStats(client, queue).storedTotal()).isEqualTo(messageCount);
        assertThat(getStats(client, queue).committedTotal()).isEqualTo(messageCount);
      }
      worker.close();
      assertThat(findFiles(cluster, S3Server.CREDENTIAL_PREFIX)).isEmpty();
    }
  }

  private static LocalCluster.Builder buildCluster(int brokerCount) {
    return LocalCluster.builder(brokerCount)
        .configureBrokers(broker -> broker.addJvmFlags(SharedCluster.JVM_FLAGS));
  }

  /** Alternates bodies that are prepared with ones that pass through the outbox. */
  private static void sendRounds(
      TillerClient client, AtomicInteger savedRounds, AtomicBoolean isStopped) {
    try (Producer producer = client.openProducer()) {
      while (!isStopped.get()) {
        int round = savedRounds.get() + 1;
        byte[] body = ByteBuffer.allocate(round % 2 == 0 ? 1024 : 8).putInt(round).array();
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> producer.send(INPUT, "key" + index, body))
            .toList()
            .forEach(CompletableFuture::join);
        savedRounds.set(round);
      }
    }
  }

  private static Worker startWorker(TillerClient client) {
    return client
        .newWorker(INPUT, OUTPUT)
        .concurrency(64)
        .start(BackupUnderLoadTest::handleMessage);
  }

  private static void handleMessage(ReceivedMessage message, Transaction transaction) {
    int previous = transaction.getState() == null ? 0 : parseState(transaction.getState());
    int number = message.bodyBuffer().getInt();
    transaction.setState(
        Integer.toString(number == previous + 1 ? number : BROKEN_STATE).getBytes(UTF_8));
    if (message.queue().equals(INPUT)) {
      transaction.send(OUTPUT, message.key(), message.body());
    }
  }

  private static int parseState(byte[] state) {
    return Integer.parseInt(new String(state, UTF_8));
  }

  private static List<Integer> readStates(TillerClient client, String queue) {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> client.getLowLevelClient().readState(queue, "key" + index).join())
        .map(state -> parseState(state.orElseThrow()))
        .toList();
  }

  private static boolean isDrained(TillerClient client, String queue) {
    QueueStats stats = getStats(client, queue);
    return stats.storedTotal() == stats.committedTotal() && stats.outboxLag().isZero();
  }

  private static QueueStats getStats(TillerClient client, String queue) {
    return client.getAdminClient().getMessageAdmin().getQueueStats(queue).join();
  }

  private Result runCommand(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--json");
    Path logFile = Files.createTempFile(directory, "command-", ".log");
    try (ChildProcess process =
        ChildProcess.start(
            ChildProcess.buildJavaCommand(SharedCluster.JVM_FLAGS, Tiller.class.getName(), command),
            server.getEnvironment(),
            logFile)) {
      await().atMost(TIMEOUT).until(() -> !process.isAlive());
      return new Result(process.getExitCode().orElseThrow(), Files.readString(logFile));
    }
  }

  /** Stops the brokers, and returns their logs and data files that contain {@code text}. */
  private static List<Path> findFiles(LocalCluster cluster, String text) throws IOException {
    cluster.requireNoCrash();
    cluster.getBrokers().forEach(broker -> broker.getProcess().kill());
    List<Path> matches = new ArrayList<>();
    try (Stream<Path> files = Files.walk(cluster.getDirectory())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          matches.add(file);
        }
      }
    }
    return matches;
  }

  private static Path damageLargestFile(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      Path file =
          files
              .filter(Files::isRegularFile)
              .max(Comparator.comparingLong(path -> path.toFile().length()))
              .orElseThrow();
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= 1;
      return Files.write(file, content);
    }
  }
}
