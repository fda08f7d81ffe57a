package dev.tiller.simulator.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An actor with queues of its own, which must be empty at the end of a simulation. */
interface DrainedActor {
  /** Returns the queues, which {@link Workload} creates without a limit on attempts. */
  List<String> listQueues();

  void startSteps();

  /** Returns what must still happen although the queues are empty, or null. */
  @Nullable String findMissingEffect();

  /** Reports what must not have happened, once every operation has its outcome. */
  default void checkUnexpectedEffects() {}
}
