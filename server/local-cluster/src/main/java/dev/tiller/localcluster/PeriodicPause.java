package dev.tiller.localcluster;

import java.util.List;
import java.util.Map;

/** Pauses a broker for part of every period until it is closed. */
public final class PeriodicPause implements AutoCloseable {
  /** It uses only builtins, because starting a process would distort the short intervals. */
  private static final String SCRIPT =
      "while kill -STOP $0; do read -t $1; kill -CONT $0; read -t $2; done";

  private final ChildProcess pausedProcess;
  private final ChildProcess signalLoop;

  public PeriodicPause(LocalBroker broker, int pauseMs, int periodMs) {
    pausedProcess = broker.getProcess();
    signalLoop =
        ChildProcess.start(
            List.of(
                "bash",
                "-c",
                SCRIPT,
                Long.toString(pausedProcess.getPid()),
                Double.toString(pauseMs / 1e3),
                Double.toString((periodMs - pauseMs) / 1e3)),
            Map.of(),
            broker.getLogFile());
  }

  @Override
  public void close() {
    signalLoop.kill();
    pausedProcess.resume();
  }
}
