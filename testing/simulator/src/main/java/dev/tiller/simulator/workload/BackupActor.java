package dev.tiller.simulator.workload;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.client.Message;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.workload.LedgerPipeline.Effect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Takes backups under faults while it feeds a {@link LedgerPipeline}, and restores some after the
 * run. Each must have what was saved or committed before it began, and every commit whole.
 */
final class BackupActor {
  private static final int MAX_SEND_GAP_MS = 30;
  private static final int MAX_BACKUP_GAP_MS = 500;
  private static final int CUT_DELAY_MS = 200;
  private static final int MAX_RESTORE_COUNT = 2;

  /** A complete backup, and what had been answered when it was requested. */
  private record Backup(String id, long savedCount, Set<Effect> committedEffects) {}

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Traffic traffic;
  private final TillerClient client;
  private final Set<Effect> committedEffects = new HashSet<>();
  private final List<Backup> backups = new ArrayList<>();
  private CompletableFuture<?> lastSend = CompletableFuture.completedFuture(0);
  private long epoch;
  private long savedCount;

  BackupActor(SimulatedCluster cluster, Traffic traffic, TillerClient client) {
    this.cluster = cluster;
    this.traffic = traffic;
    this.client = client;
    scheduler = cluster.getScheduler();
  }

  /** Creates the queues, and starts the sends, the worker and the backups. */
  void startSteps() {
    QueueOptions options =
        QueueOptions.DEFAULT
            .withMaxAttempts(0)
            .withMaxRetryBackoff(Duration.ofMillis(400))
            .withLeaseDuration(Duration.ofSeconds(2));
    LedgerPipeline.QUEUES.forEach(
        queue -> cluster.awaitResult(cluster.getAdmin().createQueue(queue, options)));
    epoch = openProducer(cluster).epoch();
    LedgerPipeline.startWorker(client, effect -> {}, committedEffects::add);
    if (scheduler.drawChance(0.7)) {
      cluster.getNetwork().setRequestDelayFunction(this::drawCutDelayMs);
    }
    traffic.repeatStep(
        "send-ledger", MAX_SEND_GAP_MS, () -> traffic.isStopped() ? lastSend : sendMessages());
    traffic.repeatStep(
        "backup",
        MAX_BACKUP_GAP_MS,
        () -> traffic.isStopped() ? CompletableFuture.completedFuture(0) : createBackup());
  }

  /** Checks the pipeline of the original cluster, after the traffic has stopped. */
  void verifyOriginal() {
    cluster.awaitResult(lastSend);
    LedgerPipeline.verifyEffects(cluster, savedCount, "the original cluster");
  }

  /** Restores backups to new clusters, and checks them. */
  void verifyBackups() {
    if (backups.isEmpty()) {
      cluster.awaitSuccess(this::createBackup);
    }
    if (scheduler.drawChance(0.3)) {
      verifyBackupDuringDrain();
    }
    for (int count = Math.min(MAX_RESTORE_COUNT, backups.size()); count > 0; count--) {
      verifyBackup(backups.remove(scheduler.getRandom().nextInt(backups.size())));
    }
  }

  /** Under traffic, transfers spread the cut sooner than a drain ends. */
  private void verifyBackupDuringDrain() {
    BackupDuringDrain fault = new BackupDuringDrain(cluster);
    if (fault.startDrain()) {
      CompletableFuture<?> send = sendMessages();
      cluster.awaitResult(fault.runBackup(this::createBackup, key -> scheduler.drawChance(0.5)));
      cluster.awaitResult(send);
      verifyBackup(backups.remove(backups.size() - 1));
    }
  }

  /** Without delays, all shards cut within a round trip, and few transfers cross the cut. */
  private int drawCutDelayMs(RequestBody body) {
    return BackupDuringDrain.isCutRequest(body) && scheduler.drawChance(0.6) ? CUT_DELAY_MS : 0;
  }

  private CompletableFuture<?> sendMessages() {
    List<Message> messages =
        LongStream.rangeClosed(savedCount + 1, savedCount + scheduler.drawValue(1, 1, 3))
            .mapToObj(number -> LedgerPipeline.createMessage(LedgerPipeline.SOURCE_QUEUE, number))
            .toList();
    lastSend =
        cluster
            .repeatUntilSuccess(
                () ->
                    client
                        .getLowLevelClient()
                        .send(LedgerPipeline.PRODUCER, epoch, savedCount + 1, messages))
            .thenRun(() -> savedCount += messages.size());
    return lastSend;
  }

  private CompletableFuture<Void> createBackup() {
    long earlierSavedCount = savedCount;
    Set<Effect> earlierEffects = Set.copyOf(committedEffects);
    return cluster
        .createBackup()
        .thenAccept(
            result -> {
              scheduler.addCount("backup.completed", 1);
              backups.add(new Backup(result.backupId(), earlierSavedCount, earlierEffects));
            });
  }

  private void verifyBackup(Backup backup) {
    String subject = "backup " + backup.id();
    scheduler.writeTrace(() -> "restore " + subject);
    SimulatedCluster copy = cluster.startEmptyCopy(scheduler.drawValue(1, 1, 3, 5));
    // A broker's clock may have been ahead during the backup, which delays its restore.
    copy.awaitSuccess(() -> copy.restoreBackup(backup.id()));
    long sendCount = openProducer(copy).nextSequence() - 1;
    if (sendCount < backup.savedCount()) {
      throw new AssertionError(
          "P1: %s has %d sends, but %d were saved before it"
              .formatted(subject, sendCount, backup.savedCount()));
    }
    LedgerPipeline.startWorker(
        copy.getOperatorClient(),
        effect -> {
          if (backup.committedEffects().contains(effect)) {
            scheduler.reportViolation(
                "P3: %s lacks the earlier commit of %s".formatted(subject, effect));
          }
        },
        effect -> {});
    LedgerPipeline.verifyEffects(copy, sendCount, subject);
    awaitDrainedOutboxes(copy, subject);
    scheduler.addCount("backup.restored", 1);
  }

  /** The other actors' transfers would stop a shard that is behind its destination. */
  private void awaitDrainedOutboxes(SimulatedCluster copy, String subject) {
    for (String queue : Traffic.QUEUE_NAMES) {
      CompletableFuture<?> drained =
          copy.repeatUntilSuccess(
              () ->
                  copy.getAdmin()
                      .getMessageAdmin()
                      .getQueueStats(queue)
                      .thenAccept(stats -> checkState(stats.outboxLag().isZero(), "%s", stats)));
      scheduler.runUntil(
          drained::isDone,
          SimulatedCluster.PROGRESS_TIMEOUT_MS,
          () -> "in %s, the outbox of %s does not drain".formatted(subject, queue));
    }
  }

  private static ProducerSession openProducer(SimulatedCluster target) {
    return target.awaitSuccess(
        () -> target.getOperatorClient().getLowLevelClient().openProducer(LedgerPipeline.PRODUCER));
  }
}
