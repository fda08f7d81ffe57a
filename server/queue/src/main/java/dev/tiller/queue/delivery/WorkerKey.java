package dev.tiller.queue.delivery;

import java.util.Comparator;

/** Identifies a worker. Its ID alone does not, because other principals can read and reuse it. */
record WorkerKey(String principalName, long workerId) {
  static final Comparator<WorkerKey> ID_ORDER =
      Comparator.comparingLong(WorkerKey::workerId).thenComparing(WorkerKey::principalName);
}
