package dev.tiller.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.localcluster.ChildProcess;
import dev.tiller.storage.directory.DataDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryDirectoryTest {
  /** Runs its arguments in a private mount namespace, in which $0 is mounted noexec. */
  private static final String MOUNT_SCRIPT = "mount -t tmpfs -o noexec tmpfs \"$0\" && exec \"$@\"";

  @TempDir private Path directory;

  /** Creates a store in a new JVM, which has not loaded the native library. */
  public static void main(String[] arguments) {
    DataDirectory.open(Path.of(arguments[0])).close();
  }

  @Test
  void storeOpensWhenTemporaryDirectoryIsMountedNoexec(@TempDir Path mountPoint) throws Exception {
    assumeTrue(
        runCommand(mountPoint, List.of("true")) == 0, "this user cannot mount a file system");
    List<String> command =
        ChildProcess.buildJavaCommand(
            List.of("-Djava.io.tmpdir=" + mountPoint),
            getClass().getName(),
            List.of(directory.resolve("data").toString()));

    int exitCode = runCommand(mountPoint, command);

    assertThat(exitCode).as(Files.readString(directory.resolve("output"))).isZero();
    assertThat(directory).isDirectoryRecursivelyContaining("glob:**/CURRENT");
    assertThat(directory.resolve("data/store/library.tmp")).doesNotExist();
  }

  private int runCommand(Path mountPoint, List<String> arguments) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of("unshare", "--mount", "sh", "-c", MOUNT_SCRIPT, mountPoint.toString()));
    command.addAll(arguments);
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("output").toFile())
        .start()
        .waitFor();
  }
}
