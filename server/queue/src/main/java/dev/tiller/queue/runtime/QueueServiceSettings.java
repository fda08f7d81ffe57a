package dev.tiller.queue.runtime;

import dev.tiller.queue.flow.FlowSettings;
import dev.tiller.settings.Setting;
import dev.tiller.settings.SettingDefaults;
import dev.tiller.settings.SettingGroup;

/** The intervals and sizes of the queue service. */
public record QueueServiceSettings(
    @SettingGroup("timing") Timing timing,
    @SettingGroup("sizes") Sizes sizes,
    @SettingGroup("prepares") Prepares prepares,
    @SettingGroup("flow") FlowSettings flow) {
  public static final QueueServiceSettings DEFAULT =
      SettingDefaults.createDefaults(QueueServiceSettings.class);

  /** Intervals. */
  public record Timing(
      @Setting(
              name = "reconnect-grace-ms",
              defaultValue = "500 ms",
              min = "0",
              max = "1 m",
              description =
                  "By how much a change of the leader extends a lease at most, beyond the "
                      + "time without a leader.")
          long reconnectGraceMs,
      @Setting(
              name = "tick-ms",
              defaultValue = "500 ms",
              min = "10 ms",
              max = "1 m",
              description =
                  "How often a shard checks for deleted queues and rows to trim. While "
                      + "deadlines exist, it logs its clock twice as often.")
          long tickMs,
      @Setting(
              name = "revocation-retention-ms",
              defaultValue = "10 m",
              min = "1 s",
              description = "How long a retried commit gets a definite answer, at least.")
          long revocationRetentionMs,
      @Setting(
              name = "session-retention-ms",
              defaultValue = "1 h",
              min = "1 s",
              description = "How long an idle anonymous session is kept, at least.")
          long sessionRetentionMs,
      @Setting(
              name = "split-timeout-ms",
              defaultValue = "1 s",
              min = "10 ms",
              max = "1 m",
              description =
                  "How long a split pauses requests for an outbox that makes no progress. "
                      + "It waits twice as long for one that does.")
          long splitTimeoutMs,
      @Setting(
              name = "timer-index-lead-ms",
              defaultValue = "1 m",
              min = "10 ms",
              description = "How long before its due time a timer is indexed, at least.")
          long timerIndexLeadMs) {}

  /** Counts and sizes. */
  public record Sizes(
      @Setting(
              name = "page-rows",
              defaultValue = "256",
              max = "65536",
              description = "The rows of one scan, and the keys that one task expires or purges.")
          int pageRows,
      @Setting(
              name = "page-bytes",
              defaultValue = "1 MiB",
              max = Setting.MAX_BATCH_SIZE,
              description = "The bytes of one scan or one response with messages.")
          int pageBytes,
      @Setting(
              name = "max-ready-keys",
              defaultValue = "100000",
              description = "The ready keys of one queue that a shard keeps in memory.")
          int maxReadyKeys,
      @Setting(
              name = "max-run-bytes",
              defaultValue = "1 MiB",
              max = Setting.MAX_BATCH_SIZE,
              description = "The size of a run of more than one message.")
          int maxRunBytes,
      @Setting(
              name = "max-transfer-bytes",
              defaultValue = "1 MiB",
              max = Setting.MAX_BATCH_SIZE,
              description = "The size at which a transfer takes no more records.")
          int maxTransferBytes,
      @Setting(
              name = "max-window-bytes",
              defaultValue = "8 MiB",
              description = "The unacknowledged transfers to one destination.")
          int maxWindowBytes,
      @Setting(
              name = "small-send-bytes",
              defaultValue = "16 KiB",
              min = "0",
              max = "1 MiB",
              description =
                  "The size up to which an overloaded broker accepts a send, and by which a"
                      + " commit may exceed its messages without waiting.")
          int smallSendBytes,
      @Setting(
              name = "max-named-producers",
              defaultValue = "2000000",
              isPublic = true,
              description = "Producer names per shard.")
          int maxNamedProducers) {}

  /** The limits of commits whose outputs are written only at their destination. */
  public record Prepares(
      @Setting(
              name = "min-saved-bytes",
              defaultValue = "256 B",
              min = "0",
              description =
                  "By how much a commit's outputs must exceed its state to be written only "
                      + "at their destination.")
          int minSavedBytes,
      @Setting(
              name = "max-bytes",
              defaultValue = "8 MiB",
              max = Setting.MAX_BATCH_SIZE,
              description =
                  "The outputs and states of one shard's undecided commits, and separately "
                      + "the other rows that their decisions write.")
          int maxBytes,
      @Setting(
              name = "timeout-ms",
              defaultValue = "1 s",
              min = "10 ms",
              max = "1 m",
              description =
                  "How long a commit waits for its destination before it writes to the "
                      + "outbox.")
          long timeoutMs) {}
}
