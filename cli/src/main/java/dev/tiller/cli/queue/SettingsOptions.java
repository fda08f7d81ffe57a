package dev.tiller.cli.queue;

import dev.tiller.cli.common.Durations;
import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that set a queue's settings. */
final class SettingsOptions {
  @Option(
      names = "--lease",
      paramLabel = "DURATION",
      converter = Durations.class,
      description = "How long a delivery stays leased without a renewal.")
  private @Nullable Duration leaseDuration;

  @Option(
      names = "--max-attempts",
      paramLabel = "COUNT",
      description = "Attempts before a key is parked or its message dead-lettered. 0 is unlimited.")
  private @Nullable Integer maxAttempts;

  @Option(
      names = "--retry-backoff",
      paramLabel = "DURATION",
      converter = Durations.class,
      description = "The delay after the first nack. An expired lease has none.")
  private @Nullable Duration retryBackoff;

  @Option(
      names = "--max-retry-backoff",
      paramLabel = "DURATION",
      converter = Durations.class,
      description = "The limit to which that delay grows.")
  private @Nullable Duration maxRetryBackoff;

  @Option(
      names = "--max-hold",
      paramLabel = "DURATION",
      converter = Durations.class,
      description = "The time beyond which renewals cannot extend a lease.")
  private @Nullable Duration maxHoldTime;

  @Option(
      names = "--max-depth",
      paramLabel = "COUNT",
      description = "Refuse sends at about this many messages. 0 is unlimited.")
  private @Nullable Long maxDepth;

  @Option(
      names = "--dead-letter-queue",
      paramLabel = "QUEUE",
      description = "Move a message here after --max-attempts. '' parks its key instead.")
  private @Nullable String deadLetterQueue;

  @Option(
      names = "--expected-rate",
      paramLabel = "SENDS_PER_S",
      description = "Split the queue in advance for this rate.")
  private @Nullable Integer expectedRate;

  @Option(
      names = "--state-ttl",
      paramLabel = "DURATION",
      converter = Durations.class,
      description = "Delete an idle key's state this long after its last commit. 0s keeps it.")
  private @Nullable Duration stateTtl;

  @Option(
      names = "--deletion-protection",
      negatable = true,
      description = "Refuse to delete or purge the queue.")
  private @Nullable Boolean deletionProtection;

  @Option(
      names = "--idempotency-window",
      paramLabel = "DURATION",
      converter = Durations.class,
      description = "Recognize the repeat of an idempotent send for this long.")
  private @Nullable Duration idempotencyWindow;

  @Option(
      names = "--message-ttl",
      paramLabel = "DURATION",
      converter = Durations.class,
      description =
          "Dead-letter, or else delete, a message that has waited this long. 0s keeps it.")
  private @Nullable Duration messageTtl;

  @Option(
      names = "--max-deliveries-per-s",
      paramLabel = "COUNT",
      description = "Limit the deliveries to all workers together. 0 is unlimited.")
  private @Nullable Integer maxDeliveryRate;

  QueueOptions toQueueOptions() {
    return new QueueOptions(
        leaseDuration,
        maxAttempts,
        retryBackoff,
        maxRetryBackoff,
        maxHoldTime,
        maxDepth,
        deadLetterQueue,
        expectedRate,
        stateTtl,
        deletionProtection,
        idempotencyWindow,
        messageTtl,
        maxDeliveryRate);
  }
}
