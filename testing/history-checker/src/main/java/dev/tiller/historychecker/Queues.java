package dev.tiller.historychecker;

import dev.tiller.client.admin.QueueOptions;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The queues and keys of the workload. {@code checker/queues.py} repeats what the checks need. */
final class Queues {
  static final String PREFIX = "p.";
  static final List<String> INPUTS = List.of("p.in0", "p.in1", "p.in2", "p.in3", "p.in4", "p.in5");
  static final List<String> OUTPUTS = List.of("p.out0", "p.out1", "p.out2", "p.out3");
  static final String DEAD_LETTER = "p.dead-letter";
  static final String REDRIVEN = "p.redriven";
  static final String PARKED = "p.parked";
  static final String DEADLINE = "p.deadline";

  /**
   * An input queue without workers, which would otherwise lease most messages before a receive
   * does.
   */
  static final String LOW_LEVEL = "p.low-level";

  static final String MINORITY = "p.minority";
  static final String PURGED = "p.purged";

  /** Has a state TTL. */
  static final String EXPIRING = "p.expiring";

  static final int STATE_TTL_MS = 3000;

  /** Its lease_ms changes continually. */
  static final String RECONFIGURED = "p.reconfigured";

  /** Receives outputs while it is split, deleted and created again. */
  static final String TRANSIENT = "p.transient";

  /** Its commits have outputs for TRANSIENT. */
  static final String TRANSIENT_SOURCE = "p.transient-source";

  static final String RECREATED = "p.recreated";

  /** Has a standing backlog of many keys, so it has tails. It receives sends and outputs. */
  static final String LAGGING = "p.lagging";

  static final String TIMERS = "p.timers";

  /** Has a message TTL, and EXPIRED as its dead-letter queue. */
  static final String MESSAGE_TTL = "p.ttl";

  static final String EXPIRED = "p.expired";
  static final String PACED = "p.paced";

  /** Has an idempotency window of 2 s. */
  static final String SHORT_WINDOW = "p.in5";

  static final String QUOTA_PREFIX = "p.quota.";
  static final String QUOTA = QUOTA_PREFIX + "in";

  /** Its commits have outputs for QUOTA. */
  static final String QUOTA_SOURCE = "p.quota-source";

  static final String TOPIC = "p.events";
  static final String SUBSCRIBED = "p.sub-all";

  /** Subscribes to the messages with the header color=red. */
  static final String FILTERED = "p.sub-red";

  /** Its subscription is created and deleted continually. */
  static final String TOGGLED = "p.sub-toggled";

  static final List<String> PIPELINE = concatenateLists(INPUTS, OUTPUTS);

  /** The queues whose states are listed and whose messages are peeked. */
  static final List<String> INSPECTED = concatenateLists(PIPELINE, List.of(LAGGING));

  static final List<String> WORKER_QUEUES =
      concatenateLists(
          PIPELINE, List.of(REDRIVEN, PARKED, TIMERS, EXPIRED, SUBSCRIBED, FILTERED, TOGGLED));

  /** The queues whose every message is recorded, in creation order. */
  static final List<String> PERMANENT =
      concatenateLists(
          concatenateLists(
              List.of(DEAD_LETTER, DEADLINE, MINORITY, PURGED, LOW_LEVEL), WORKER_QUEUES),
          List.of(LAGGING, MESSAGE_TTL, PACED, QUOTA, QUOTA_SOURCE));

  /** The queues that are compared after a restore. */
  static final List<String> RESTORED =
      concatenateLists(INSPECTED, List.of(LOW_LEVEL, DEADLINE, TIMERS, SUBSCRIBED, FILTERED));

  static final List<String> SQS = List.of("p.sqs", "p.sqs.fifo");

  /** The queues of {@link SqsLoad} and {@link ClientLoad}. */
  static final List<String> OTHER_CLIENTS =
      concatenateLists(
          SQS, concatenateLists(getClientPipeline("python"), getClientPipeline("typescript")));

  private Queues() {}

  /** Returns the source and the sink of a {@link ClientLoad}. */
  static List<String> getClientPipeline(String language) {
    return List.of(PREFIX + language, PREFIX + language + "-sink");
  }

  /** Returns the options that need no feature level. */
  static QueueOptions getOptions(String queue) {
    QueueOptions options =
        QueueOptions.DEFAULT
            .withLeaseDuration(Duration.ofSeconds(2))
            .withMaxAttempts(0)
            .withRetryBackoff(Duration.ofMillis(10))
            .withMaxRetryBackoff(Duration.ofMillis(100));
    return switch (queue) {
      case REDRIVEN -> options.withMaxAttempts(2).withDeadLetterQueue(DEAD_LETTER);
      case PARKED -> options.withMaxAttempts(2);
      case EXPIRING -> options.withStateTtl(Duration.ofMillis(STATE_TTL_MS));
      case MESSAGE_TTL -> options.withDeadLetterQueue(EXPIRED);
      default -> options;
    };
  }

  static boolean isInput(String queue) {
    return INPUTS.contains(queue) || queue.equals(LOW_LEVEL);
  }

  static String chooseKey(Random random) {
    return "k" + (int) (128 * Math.pow(random.nextDouble(), 2));
  }

  /** Chooses among enough keys for a tail, which needs 256 ready keys in one shard. */
  static String chooseSparseKey(Random random) {
    return random.nextInt(10) == 0 ? chooseKey(random) : "k" + random.nextInt(4096);
  }

  static int chooseDelayMs(Random random) {
    return random.nextInt(12) == 0 ? 1 + random.nextInt(8000) : 0;
  }

  static List<String> concatenateLists(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
