package dev.tiller.verifier.measurement;

import java.util.List;

/** The broker metrics from which results are computed. */
public final class MetricNames {
  public static final String CPU_TIME_NS = "process.cpu.time";
  public static final String ALLOCATED_BYTES = "tiller.heap.allocated.bytes";
  public static final String WAL_BYTES = "tiller.wal.bytes";
  public static final String WAL_FLUSHES = "tiller.wal.flushes";
  public static final String CHECKPOINT_BYTES = "tiller.checkpoint.bytes";
  public static final String WAL_ZEROED_BYTES = "tiller.wal.zeroed.bytes";
  public static final String OUTBOX_WRITTEN_BYTES = "tiller.outbox.written.bytes";
  public static final String OUTBOX_FALLBACK_BYTES = "tiller.outbox.fallback.bytes";
  public static final String DISK_WRITTEN_BYTES = "tiller.disk.written.bytes";
  public static final String DISK_READ_BYTES = "tiller.disk.read.bytes";
  public static final String SENT_BYTES = "tiller.network.sent.bytes";
  public static final String RECEIVED_BYTES = "tiller.network.received.bytes";
  public static final String SENT_FRAMES = "tiller.network.sent.frames";
  public static final String RECEIVED_FRAMES = "tiller.network.received.frames";
  public static final String EXPIRED_LEASES = "tiller.leases.expired";
  public static final String SPLITS = "tiller.controller.splits";
  public static final String MOVES = "tiller.controller.moves";
  public static final String LEADER_TRANSFERS = "tiller.controller.leader.transfers";
  public static final String ACTIVE_LEASES = "tiller.leases.active";
  public static final String JVM_MEMORY_BYTES = "jvm.memory.used";

  /** The CPU time of the process that samples the brokers. */
  static final String CLIENT_CPU_TIME_NS = "client.cpu.time";

  static final List<String> COUNTERS =
      List.of(
          CPU_TIME_NS,
          ALLOCATED_BYTES,
          CLIENT_CPU_TIME_NS,
          WAL_BYTES,
          WAL_FLUSHES,
          CHECKPOINT_BYTES,
          WAL_ZEROED_BYTES,
          OUTBOX_WRITTEN_BYTES,
          OUTBOX_FALLBACK_BYTES,
          DISK_WRITTEN_BYTES,
          DISK_READ_BYTES,
          SENT_BYTES,
          RECEIVED_BYTES,
          SENT_FRAMES,
          RECEIVED_FRAMES,
          EXPIRED_LEASES,
          SPLITS,
          MOVES,
          LEADER_TRANSFERS);
  static final List<String> GAUGES = List.of(ACTIVE_LEASES, JVM_MEMORY_BYTES);

  private MetricNames() {}
}
