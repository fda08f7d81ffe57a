package dev.tiller.queue.runtime;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** The meters of all queue services of a broker. Thread-safe. */
public final class QueueMetrics {
  public final Counter storedMessages;
  public final Counter committedMessages;
  public final Counter duplicateMessages;
  public final Counter idempotencyConflicts;
  public final Counter expiredIdempotencyKeys;
  public final Counter trimmedIdempotencyRecords;
  public final Counter topicCopies;
  public final Counter unmatchedTopicMessages;
  public final Counter deadLetteredMessages;
  public final Counter expiredMessages;
  public final Counter deferredMessages;
  public final Counter quotaRefusals;
  public final Counter setTimers;
  public final Counter cancelledTimers;
  public final Counter redeliveries;
  public final Counter expiredLeases;
  public final Counter rejectedCommits;
  public final Counter duplicateCommits;
  public final Counter overloadedSends;
  public final Counter overloadedCommits;
  public final Counter throttledSends;
  public final Counter parkedKeys;
  public final Counter heldKeys;
  public final Counter spilledKeys;
  public final Counter tailMessages;
  public final Counter copiedTailMessages;
  public final Counter stateCacheMisses;
  public final Counter transferRetries;
  public final Counter openedSessions;
  public final Counter expiredSessions;
  public final Counter preparedBytes;
  public final Counter fallbackBytes;
  public final Counter outboxBytes;
  public final Counter recoveredPrepares;
  public final Counter droppedPrepares;
  public final Timer commitLatency;
  public final ProducerNameMetrics producerNames;
  public final LongAdder activeLeases = new LongAdder();
  public final LongAdder currentParkedKeys = new LongAdder();
  public final LongAdder outboxRecords = new LongAdder();
  public final LongAdder queuesAboveMaxDepth = new LongAdder();
  public final LongAdder rolledBackShards = new LongAdder();

  /** The queues whose state the leaders have in memory. */
  public final AtomicLong loadedQueueCount = new AtomicLong();

  /** Registers the meters. */
  public QueueMetrics(MeterRegistry registry) {
    storedMessages = registry.counter("tiller.messages.stored");
    committedMessages = registry.counter("tiller.messages.committed");
    duplicateMessages = registry.counter("tiller.messages.duplicate");
    idempotencyConflicts = registry.counter("tiller.idempotency.conflicts");
    expiredIdempotencyKeys = registry.counter("tiller.idempotency.keys.expired");
    trimmedIdempotencyRecords = registry.counter("tiller.idempotency.records.trimmed");
    topicCopies = registry.counter("tiller.topic.copies");
    unmatchedTopicMessages = registry.counter("tiller.topic.messages.unmatched");
    deadLetteredMessages = registry.counter("tiller.messages.dead.lettered");
    expiredMessages = registry.counter("tiller.messages.expired");
    deferredMessages = registry.counter("tiller.messages.deferred");
    quotaRefusals = registry.counter("tiller.quota.refusals");
    setTimers = registry.counter("tiller.timers.set");
    cancelledTimers = registry.counter("tiller.timers.cancelled");
    redeliveries = registry.counter("tiller.redeliveries");
    expiredLeases = registry.counter("tiller.leases.expired");
    rejectedCommits = registry.counter("tiller.commits.rejected");
    duplicateCommits = registry.counter("tiller.commits.duplicate");
    overloadedSends = registry.counter("tiller.sends.overloaded");
    overloadedCommits = registry.counter("tiller.commits.overloaded");
    throttledSends = registry.counter("tiller.sends.throttled");
    parkedKeys = registry.counter("tiller.keys.parked");
    heldKeys = registry.counter("tiller.keys.held");
    spilledKeys = registry.counter("tiller.keys.spilled");
    tailMessages = registry.counter("tiller.tail.messages");
    copiedTailMessages = registry.counter("tiller.tail.copied.messages");
    stateCacheMisses = registry.counter("tiller.state.cache.misses");
    transferRetries = registry.counter("tiller.transfer.retries");
    openedSessions = registry.counter("tiller.sessions.opened");
    expiredSessions = registry.counter("tiller.sessions.expired");
    producerNames = new ProducerNameMetrics(registry);
    preparedBytes = registry.counter("tiller.outbox.prepared.bytes");
    fallbackBytes = registry.counter("tiller.outbox.fallback.bytes");
    outboxBytes = registry.counter("tiller.outbox.written.bytes");
    recoveredPrepares = registry.counter("tiller.prepares.recovered");
    droppedPrepares = registry.counter("tiller.prepares.dropped");
    commitLatency =
        Timer.builder("tiller.commit.latency")
            .description("From the arrival of a commit to its reply, for a sample of commits")
            .serviceLevelObjectives(
                IntStream.of(1, 2, 5, 10, 25, 50, 100, 250, 1000, 5000)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(registry);
    Gauge.builder("tiller.leases.active", activeLeases::sum).register(registry);
    Gauge.builder("tiller.keys.parked.current", currentParkedKeys::sum).register(registry);
    Gauge.builder("tiller.queues.above.max.depth", queuesAboveMaxDepth::sum).register(registry);
    Gauge.builder("tiller.outbox.records", outboxRecords::sum).register(registry);
    Gauge.builder("tiller.shards.rolled.back", rolledBackShards::sum)
        .description("Shards that have stopped after a rollback, and need tiller cluster recover")
        .register(registry);
  }
}
