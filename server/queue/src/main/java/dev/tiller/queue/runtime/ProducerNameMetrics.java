package dev.tiller.queue.runtime;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The gauges of the producer names of the shards that a broker leads. Thread-safe. */
public final class ProducerNameMetrics {
  /** One shard's number of names and its limit. */
  public static final class Usage {
    private final int maxNameCount;
    private volatile long nameCount;

    private Usage(int maxNameCount) {
      this.maxNameCount = maxNameCount;
    }

    public void setNameCount(long nameCount) {
      this.nameCount = nameCount;
    }
  }

  private final Set<Usage> usages = ConcurrentHashMap.newKeySet();

  ProducerNameMetrics(MeterRegistry registry) {
    Gauge.builder("tiller.producer.names", this::countNames).register(registry);
    Gauge.builder("tiller.producer.names.max.fill.ratio", this::getMaxFillRatio)
        .description("The highest share of its limit on producer names that any led shard uses")
        .register(registry);
  }

  /** Includes a shard in the gauges until {@link #removeShard}. */
  public Usage addShard(int maxNameCount) {
    Usage usage = new Usage(maxNameCount);
    usages.add(usage);
    return usage;
  }

  /** Removes a shard that the broker no longer leads. */
  public void removeShard(Usage usage) {
    usages.remove(usage);
  }

  /** Returns the names of all the shards. */
  public long countNames() {
    return usages.stream().mapToLong(usage -> usage.nameCount).sum();
  }

  /** Returns the highest ratio of a shard's names to its limit. */
  public double getMaxFillRatio() {
    return usages.stream()
        .mapToDouble(usage -> (double) usage.nameCount / usage.maxNameCount)
        .max()
        .orElse(0);
  }
}
