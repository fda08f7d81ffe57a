package dev.tiller.client.internal;

import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.settings.Setting;
import dev.tiller.settings.SettingDefaults;
import java.util.List;

/**
 * The sizes and intervals of a client. {@link dev.tiller.client.ClientBuilder} describes those that
 * applications can set.
 */
public record ClientSettings(
    List<String> bootstrapAddresses,
    String token,
    long requestTimeoutMs,
    long sendTimeoutMs,
    int sendBufferBytes,
    long maxSendBlockMs,
    RouterSettings router,
    Tuning tuning) {
  /** Lets an HTTP request, which makes one operation, end within 10 s. */
  public static final long DEFAULT_REQUEST_TIMEOUT_MS = 8000;

  public static final long DEFAULT_SEND_TIMEOUT_MS = 60_000;
  public static final int DEFAULT_SEND_BUFFER_BYTES = 32 << 20;
  public static final long DEFAULT_MAX_SEND_BLOCK_MS = 60_000;

  /** The values that applications cannot set. */
  public record Tuning(
      @Setting(
              name = "max-batch-bytes",
              defaultValue = "128 KiB",
              description = "A send batch takes no more messages once it has this size.")
          int maxBatchBytes,
      @Setting(
              name = "max-batches-in-flight",
              defaultValue = "64",
              description = "The unresolved batches of one producer session.")
          int maxBatchesInFlight,
      @Setting(
              name = "max-send-window-bytes",
              defaultValue = "8 MiB",
              description = "The cost of the client's unanswered sends to one shard.")
          int maxSendWindowBytes,
      @Setting(
              name = "commit-window-bytes",
              defaultValue = "4 MiB",
              description = "The cost of the large commits that a worker may have in flight.")
          int commitWindowBytes,
      @Setting(
              name = "target-run-ms",
              defaultValue = "20 ms",
              description = "The handler time that a run of one key's messages should take.")
          int targetRunMs,
      @Setting(
              name = "recall-delay-ms",
              defaultValue = "20 ms",
              description = "How long a shard keeps credit after reporting a backlog.")
          int recallDelayMs,
      @Setting(
              name = "error-retry-ms",
              defaultValue = "1 s",
              description = "The delay before a worker repeats a refused lookup or subscription.")
          int errorRetryMs,
      @Setting(
              name = "receive-linger-ms",
              defaultValue = "200 ms",
              description =
                  "How long a receive waits for a reported backlog, or for slow shards once"
                      + " it has a message.")
          int receiveLingerMs,
      @Setting(
              name = "min-watch-brokers",
              defaultValue = "10",
              description =
                  "The cluster size from which leader changes replace an idle worker's "
                      + "pings. A smaller cluster can afford the pings, which detect a failed "
                      + "link sooner.")
          int minWatchBrokers,
      @Setting(
              name = "max-output-lookups",
              defaultValue = "256",
              min = "0",
              description =
                  "How many queue IDs a client caches before its commits name the other "
                      + "queues, which costs their bytes instead of a lookup.")
          int maxOutputLookups) {
    public static final Tuning DEFAULT = SettingDefaults.createDefaults(Tuning.class);
  }

  /** Returns a copy with another token. */
  public ClientSettings withToken(String newToken) {
    return new ClientSettings(
        bootstrapAddresses,
        newToken,
        requestTimeoutMs,
        sendTimeoutMs,
        sendBufferBytes,
        maxSendBlockMs,
        router,
        tuning);
  }

  /** Returns the defaults for a cluster without security. */
  public static ClientSettings createDefault(List<String> bootstrapAddresses) {
    return new ClientSettings(
        List.copyOf(bootstrapAddresses),
        "",
        DEFAULT_REQUEST_TIMEOUT_MS,
        DEFAULT_SEND_TIMEOUT_MS,
        DEFAULT_SEND_BUFFER_BYTES,
        DEFAULT_MAX_SEND_BLOCK_MS,
        RouterSettings.DEFAULT,
        Tuning.DEFAULT);
  }
}
