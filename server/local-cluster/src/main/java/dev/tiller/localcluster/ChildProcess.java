package dev.tiller.localcluster;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A child process that cannot outlive this JVM, even if this JVM gets SIGKILL. Thread-safe. */
public final class ChildProcess implements AutoCloseable {
  private static final long TERMINATION_TIMEOUT_SECONDS = 30;
  private static final Duration PAUSE_TIMEOUT = Duration.ofMinutes(1);

  /** The states in {@code /proc} of a thread that is stopped or has exited. */
  private static final String INACTIVE_THREAD_STATES = "TtZX";

  /** Only this JVM holds the watchdog's standard input, so the read ends when this JVM does. */
  private static final String WATCHDOG_SCRIPT = "trap '' INT HUP TERM; read _; kill -KILL \"$0\"";

  private final Process process;
  private volatile boolean exitRequested;

  private ChildProcess(Process process) {
    this.process = process;
  }

  /** Starts {@code command} and appends its standard output and error to {@code logFile}. */
  public static ChildProcess start(
      List<String> command, Map<String, String> environment, Path logFile) {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(environment);
    try {
      Process process = builder.start();
      startWatchdog(process);
      return new ChildProcess(process);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private static void startWatchdog(Process process) throws IOException {
    try {
      Process watchdog =
          new ProcessBuilder("sh", "-c", WATCHDOG_SCRIPT, Long.toString(process.pid()))
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.DISCARD)
              .start();
      Futures.addCallback(process.onExit(), (child, failure) -> watchdog.destroyForcibly());
    } catch (IOException e) {
      process.destroyForcibly();
      throw e;
    }
  }

  /** Returns a command that runs {@code mainClass} with this JVM's executable and class path. */
  public static List<String> buildJavaCommand(
      List<String> jvmFlags, String mainClass, List<String> arguments) {
    return buildJavaCommand(getClassPath(), jvmFlags, mainClass, arguments);
  }

  /** Does the same with another {@code classPath}. */
  public static List<String> buildJavaCommand(
      String classPath, List<String> jvmFlags, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmFlags);
    command.addAll(List.of("-cp", classPath, mainClass));
    command.addAll(arguments);
    return command;
  }

  /** Returns this JVM's class path, with absolute entries. */
  public static String getClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> new File(entry).getAbsolutePath())
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** Restricts all threads of this JVM to {@code cpuList}, in the syntax of taskset. */
  public static void pinCurrentProcess(String cpuList) {
    runUtility("taskset", "-a", "-p", "-c", cpuList, Long.toString(ProcessHandle.current().pid()));
  }

  /** Returns the CPUs on which this JVM may run. */
  public static List<Integer> listAllowedCpus() {
    return listAllowedCpus(ProcessHandle.current().pid());
  }

  static List<Integer> listAllowedCpus(long pid) {
    String output = runUtility("taskset", "-p", Long.toString(pid)).strip();
    BigInteger mask = new BigInteger(output.substring(output.lastIndexOf(' ') + 1), 16);
    return IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList();
  }

  public long getPid() {
    return process.pid();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Returns the exit code, or nothing while the process runs. */
  public OptionalInt getExitCode() {
    return process.isAlive() ? OptionalInt.empty() : OptionalInt.of(process.exitValue());
  }

  /** Passes the exit code to {@code listener} if neither kill nor terminate ends the process. */
  void onUnrequestedExit(IntConsumer listener) {
    Futures.addCallback(
        process.onExit(),
        (child, failure) -> {
          if (!exitRequested) {
            listener.accept(process.exitValue());
          }
        });
  }

  /**
   * Sends SIGSTOP and waits until every thread has stopped. The kernel delivers the signal to one
   * thread, and the others run until that thread is scheduled.
   */
  public void pause() {
    sendSignal("STOP");
    Waiting.requireWithin("process " + getPid() + " to stop", PAUSE_TIMEOUT, this::isStopped);
  }

  /** Returns whether every thread is stopped or has exited. */
  public boolean isStopped() {
    File[] threadDirectories = new File("/proc/" + getPid() + "/task").listFiles();
    return !process.isAlive()
        || threadDirectories == null
        || Arrays.stream(threadDirectories).allMatch(ChildProcess::isThreadStopped);
  }

  /** Sends SIGCONT. */
  public void resume() {
    sendSignal("CONT");
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() {
    exitRequested = true;
    process.destroyForcibly().onExit().join();
  }

  /** Sends SIGTERM, and SIGKILL after a timeout. The future completes after the exit. */
  public CompletableFuture<?> terminate() {
    exitRequested = true;
    process.destroy();
    return process
        .onExit()
        .completeOnTimeout(process, TERMINATION_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenCompose(child -> child.destroyForcibly().onExit());
  }

  @Override
  public void close() {
    kill();
  }

  private void sendSignal(String name) {
    if (process.isAlive()) {
      // The signal fails only if the process exits after the check, and then it needs none.
      runUtility("sh", "-c", "kill -s \"$0\" \"$1\" || true", name, Long.toString(process.pid()));
    }
  }

  private static boolean isThreadStopped(File threadDirectory) {
    try {
      String stat =
          Files.readString(threadDirectory.toPath().resolve("stat"), StandardCharsets.ISO_8859_1);
      return INACTIVE_THREAD_STATES.indexOf(stat.charAt(stat.lastIndexOf(')') + 2)) >= 0;
    } catch (IOException e) {
      // The read fails with ENOENT or ESRCH if the thread has exited.
      return !threadDirectory.exists();
    }
  }

  /** Runs a short command and returns its output, or throws with that output if it fails. */
  public static String runUtility(String... command) {
    try {
      Process utility = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(utility.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (utility.onExit().join().exitValue() != 0) {
        throw new IllegalStateException(String.join(" ", command) + " failed: " + output.strip());
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
