package dev.tiller.verifier.scenario.scale;

import dev.tiller.verifier.workload.WorkloadBuilder;

/** One stage in which almost every message has its own key and finds a free handler. */
final class MassLeaseWorkload {
  static final int WORKER_COUNT = 100;

  private MassLeaseWorkload() {}

  static WorkloadBuilder create(String name) {
    return new WorkloadBuilder(name)
        .removeFirstStage()
        .setField("queues.count", 20)
        .setField("queues.zipf", 0)
        .setField("keys.count", 2_000_000_000)
        .setField("keys.zipf", 0)
        .setStageField("workers", WORKER_COUNT)
        .setStageField("concurrency", 200_000);
  }
}
