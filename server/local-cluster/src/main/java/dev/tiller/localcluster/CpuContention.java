package dev.tiller.localcluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Runs busy loops on each of a broker's cores until it is closed. */
public final class CpuContention implements AutoCloseable {
  private static final int PROCESSES_PER_CORE = 6;

  private final List<ChildProcess> busyLoops = new ArrayList<>();

  public CpuContention(LocalBroker broker) {
    List<Integer> cpus = ChildProcess.listAllowedCpus(broker.getProcess().getPid());
    for (int round = 0; round < PROCESSES_PER_CORE; round++) {
      for (int cpu : cpus) {
        List<String> command =
            List.of("taskset", "-c", Integer.toString(cpu), "sh", "-c", "while :; do :; done");
        busyLoops.add(ChildProcess.start(command, Map.of(), broker.getLogFile()));
      }
    }
  }

  /** Returns whether the busy loops would leave this JVM's cores alone. */
  public static boolean hasOwnCores(LocalBroker broker) {
    return Collections.disjoint(
        ChildProcess.listAllowedCpus(), ChildProcess.listAllowedCpus(broker.getProcess().getPid()));
  }

  @Override
  public void close() {
    busyLoops.forEach(ChildProcess::kill);
  }
}
