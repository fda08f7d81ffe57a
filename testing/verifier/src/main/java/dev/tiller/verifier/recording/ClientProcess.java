package dev.tiller.verifier.recording;

import dev.tiller.localcluster.ChildProcess;
import dev.tiller.verifier.recording.ClientProcessMain.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongSupplier;

/** A restartable process of producers or workers. One thread at a time may use it. */
public final class ClientProcess {
  private static final List<String> JVM_FLAGS =
      List.of("-Xmx1g", "-XX:+UseSerialGC", "-XX:+ExitOnOutOfMemoryError");

  private final Path directory;
  private final Role role;
  private final int index;
  private final LongSupplier processNumbers;
  private volatile ChildProcess process;

  ClientProcess(Path directory, Role role, int index, LongSupplier processNumbers) {
    this.directory = directory;
    this.role = role;
    this.index = index;
    this.processNumbers = processNumbers;
    this.process = startProcess();
  }

  public ChildProcess getProcess() {
    return process;
  }

  public void kill() {
    requireNoCrash();
    process.kill();
  }

  /** Replaces the killed process with one that has its own history file. */
  public void restart() {
    process = startProcess();
  }

  boolean isSending() {
    return role != Role.WORKER && process.isAlive();
  }

  void requireNoCrash() {
    if (process.getExitCode().orElse(0) != 0) {
      throw new IllegalStateException(this + " has crashed; see " + getLogFile());
    }
  }

  private ChildProcess startProcess() {
    List<String> arguments =
        List.of(
            directory.toString(),
            role.name(),
            Integer.toString(index),
            Long.toString(processNumbers.getAsLong()));
    return ChildProcess.start(
        ChildProcess.buildJavaCommand(JVM_FLAGS, ClientProcessMain.class.getName(), arguments),
        Map.of(),
        getLogFile());
  }

  private Path getLogFile() {
    return directory.resolve(this + ".log");
  }

  @Override
  public String toString() {
    return role.name().toLowerCase(Locale.ROOT) + "-" + index;
  }
}
