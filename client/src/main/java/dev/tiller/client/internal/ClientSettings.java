package dev.tiller.client.internal;

import dev.tiller.protocol.routing.RouterSettings;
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

  /**
   * The values that applications cannot set.
   *
   * @param maxBatchBytes a send batch takes no more messages once it has this size
   * @param maxBatchesInFlight the unresolved batches of one producer session
   * @param maxSendWindowBytes the cost of the client's unanswered sends to one shard
   * @param commitWindowBytes the cost of the large commits that a worker may have in flight
   * @param targetRunMs the handler time that a run of one key's messages should take
   * @param recallDelayMs how long a shard keeps credit after reporting a backlog
   * @param errorRetryMs the delay before a worker repeats a refused lookup or subscription
   * @param receiveLingerMs how long a receive waits for a reported backlog, or for slow shards once
   *     it has a message
   * @param minWatchBrokers the cluster size from which leader changes replace an idle worker's
   *     pings. A smaller cluster can afford the pings, which detect a failed link sooner.
   */
  public record Tuning(
      int maxBatchBytes,
      int maxBatchesInFlight,
      int maxSendWindowBytes,
      int commitWindowBytes,
      int targetRunMs,
      int recallDelayMs,
      int errorRetryMs,
      int receiveLingerMs,
      int minWatchBrokers) {
    public static final Tuning DEFAULT =
        new Tuning(128 << 10, 64, 8 << 20, 4 << 20, 20, 20, 1000, 200, 10);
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
