package dev.tiller.cli;

import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/** Clusters of three broker processes. One is started only if none is idle. Thread-safe. */
final class ClusterPool implements AutoCloseable {
  /** Bounds the memory use on a machine with many cores. */
  private static final int MAX_CLUSTER_COUNT = 4;

  private final Semaphore permits = new Semaphore(MAX_CLUSTER_COUNT, true);
  private final Queue<LocalCluster> idleClusters = new ConcurrentLinkedQueue<>();

  /** Exclusive use of {@code cluster}. Closing returns it to {@code pool}. */
  record Reservation(ClusterPool pool, LocalCluster cluster) implements AutoCloseable {
    @Override
    public void close() {
      pool.idleClusters.add(cluster);
      pool.permits.release();
    }
  }

  /** Blocks while {@link #MAX_CLUSTER_COUNT} clusters are reserved. */
  Reservation reserveCluster() {
    permits.acquireUninterruptibly();
    try {
      LocalCluster cluster = idleClusters.poll();
      return new Reservation(this, cluster == null ? startCluster() : cluster);
    } catch (RuntimeException e) {
      permits.release();
      throw e;
    }
  }

  @Override
  public void close() {
    idleClusters.forEach(LocalCluster::close);
  }

  private static LocalCluster startCluster() {
    try {
      return LocalCluster.builder(3)
          .configureBrokers(broker -> broker.addJvmFlags(SharedCluster.JVM_FLAGS))
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
