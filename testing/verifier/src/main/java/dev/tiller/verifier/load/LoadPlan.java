package dev.tiller.verifier.load;

import dev.tiller.verifier.workload.Schedule;
import dev.tiller.verifier.workload.Workload;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;

/**
 * What all parts of a run have in common.
 *
 * @param runId distinguishes the run's queues and producer names from those of other runs
 * @param declareRates whether queues are created with their expected rates
 */
public record LoadPlan(String runId, Workload workload, Schedule schedule, boolean declareRates) {
  /** Creates the plan of a run in one process, with the workload's own schedule. */
  public static LoadPlan create(Workload workload) {
    return new LoadPlan(
        Integer.toUnsignedString(ThreadLocalRandom.current().nextInt(), Character.MAX_RADIX),
        workload,
        Schedule.create(workload),
        true);
  }

  public LoadPlan withSchedule(Schedule newSchedule) {
    return new LoadPlan(runId, workload, newSchedule, declareRates);
  }

  /**
   * Returns a copy whose ID is the same in every process with this {@code start} and workload name.
   */
  public LoadPlan withRunIdFrom(Instant start) {
    long id =
        start.getEpochSecond() << Integer.SIZE | Integer.toUnsignedLong(workload.name().hashCode());
    return new LoadPlan(
        Long.toUnsignedString(id, Character.MAX_RADIX), workload, schedule, declareRates);
  }

  /** Returns a copy whose queues are not split in advance. */
  public LoadPlan withoutDeclaredRates() {
    return new LoadPlan(runId, workload, schedule, false);
  }

  /** Returns the name of a queue. Both indexes start at 0. */
  public String formatQueueName(int stage, int queue) {
    return formatName(stage + "-" + queue);
  }

  String formatName(String suffix) {
    return "bench-" + runId + "-" + suffix;
  }
}
