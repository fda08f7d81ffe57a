package dev.tiller.verifier.chaos;

import dev.tiller.verifier.recording.ClientProcess;
import dev.tiller.verifier.recording.Recording;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Kills and pauses producer and worker processes on its own thread, until it is closed. */
final class ClientFaults implements AutoCloseable {
  private static final int MAX_FAULT_FREE_MS = 12_000;
  private static final int MAX_PAUSE_MS = 6000;
  private static final int MAX_RESTART_DELAY_MS = 2000;

  private final CompletableFuture<Boolean> closing = new CompletableFuture<>();
  private final CompletableFuture<?> injection;

  ClientFaults(Recording recording, Set<FaultKind> faults, FaultLog log, Random random) {
    List<FaultKind> kinds =
        faults.stream().filter(kind -> kind == FaultKind.KILL || kind == FaultKind.PAUSE).toList();
    List<ClientProcess> processes = recording.getProcesses();
    injection =
        CompletableFuture.runAsync(
            () -> injectFaults(processes, kinds, log, random),
            task -> new Thread(task, "client-faults").start());
  }

  private void injectFaults(
      List<ClientProcess> processes, List<FaultKind> kinds, FaultLog log, Random random) {
    while (!kinds.isEmpty() && !awaitClosing(random.nextInt(MAX_FAULT_FREE_MS))) {
      ClientProcess target = processes.get(random.nextInt(processes.size()));
      FaultKind kind = kinds.get(random.nextInt(kinds.size()));
      log.recordFault(kind + "-client", target.toString());
      if (kind == FaultKind.KILL) {
        target.kill();
        awaitClosing(random.nextInt(MAX_RESTART_DELAY_MS));
        target.restart();
      } else {
        target.getProcess().pause();
        awaitClosing(random.nextInt(MAX_PAUSE_MS));
        target.getProcess().resume();
      }
    }
  }

  /** Returns whether {@link #close} was called before the timeout. */
  private boolean awaitClosing(int timeoutMs) {
    return closing.copy().completeOnTimeout(false, timeoutMs, TimeUnit.MILLISECONDS).join();
  }

  /** Ends the current fault, so that all processes are running again. */
  @Override
  public void close() {
    closing.complete(true);
    injection.join();
  }
}
