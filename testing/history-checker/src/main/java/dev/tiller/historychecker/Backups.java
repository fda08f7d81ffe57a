package dev.tiller.historychecker;

import static dev.tiller.historychecker.Context.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.client.admin.BackupLocation;
import dev.tiller.client.admin.RestoreOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Creates backups during the faults, and afterwards records what a restore of one contains. */
final class Backups {
  private record Backup(String id, Path directory, long savedBulkCount) {}

  private final Context context;
  private final BulkLoad bulkLoad;
  private @Nullable Backup keptBackup;

  Backups(Context context, BulkLoad bulkLoad) {
    this.context = context;
    this.bulkLoad = bulkLoad;
  }

  /** Keeps only the newest complete backup. */
  void createBackup(Random random) {
    int delayMs = Math.min(10_000 + random.nextInt(20_000), context.config.durationSeconds() * 600);
    if (waitUntil(delayMs, () -> !context.generating)) {
      return;
    }
    Path directory =
        context.config.dataDirectory().resolve("backup-location-" + context.allocateId());
    long savedBulkCount = bulkLoad.getSavedCount();
    Backup previous = keptBackup;
    String result =
        context
            .history
            .startEvent("backup")
            .recordCall(
                event -> {
                  String id =
                      context
                          .admin
                          .createBackup(
                              BackupLocation.ofDirectory(directory.toString()), 0, progress -> {})
                          .join()
                          .backupId();
                  event.put("backup_id", id);
                  keptBackup = new Backup(id, directory, savedBulkCount);
                });
    if (result.equals("OK") && previous != null) {
      LocalCluster.deleteDirectory(previous.directory());
    }
  }

  /**
   * Restores the backup on three new brokers, and records their states and every message that they
   * deliver.
   */
  void restoreBackup() throws IOException {
    Backup backup = keptBackup;
    if (backup == null) {
      return;
    }
    LocalCluster cluster = context.cluster.createReplacement(3);
    cluster.getBrokerIds().forEach(cluster::startBroker);
    TillerClient client = cluster.connectClient(context.rootToken, Duration.ofSeconds(60));
    var options =
        RestoreOptions.of(BackupLocation.ofDirectory(backup.directory().toString()))
            .withReplicaCount(3);
    String result =
        context.repeatCall(
            "restore",
            event -> {
              event.put("backup_id", backup.id());
              client
                  .getAdminClient()
                  .restoreCluster(cluster.getAddresses(), options, progress -> {})
                  .join();
            });
    if (!result.equals("OK")) {
      return;
    }
    var messageAdmin = client.getAdminClient().getMessageAdmin();
    for (String queue : Queues.RESTORED) {
      Map<String, String> states = new HashMap<>();
      Context.readAllStates(messageAdmin, queue)
          .forEach((key, state) -> states.put(key, new String(state, UTF_8)));
      context
          .history
          .startEvent("restored_states")
          .put("queue", queue)
          .put("states", states)
          .recordOutcome(null);
    }
    BulkLoad restoredBulkLoad = new BulkLoad(context);
    client.newWorker(Queues.RESTORED).concurrency(64).start(this::recordMessage);
    client
        .newWorker(BulkLoad.QUEUES)
        .concurrency(256)
        .leaseDuration(Duration.ofSeconds(30))
        .start(restoredBulkLoad::handleMessage);
    List<String> queues = Queues.concatenateLists(Queues.RESTORED, BulkLoad.QUEUES);
    context.waitUntilQueuesEmpty(messageAdmin, queues, 240_000);
    restoredBulkLoad.recordRestoredStates(messageAdmin, backup.savedBulkCount());
    client.close();
  }

  private void recordMessage(ReceivedMessage received, Transaction transaction) {
    Endpoint.LeasedMessage message = Endpoint.LeasedMessage.of(received, "", null);
    History.Event event =
        context
            .history
            .startEvent("restored_message")
            .put("uid", message.getUid())
            .put("queue", message.queue())
            .put("key", message.key())
            .put("token", message.token())
            .put("message_id", message.messageId())
            .put("checksum", TestMessage.computeChecksum(message.body(), message.headers()));
    transaction.onCommit((committed, failure) -> event.recordOutcome(failure));
  }
}
