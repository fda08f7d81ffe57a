package dev.tiller.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EnabledIf(
    value = "dev.tiller.verifier.fault.FaultInjector#isSupported",
    disabledReason = "needs Linux and a C compiler")
class ChildProcessTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /**
   * The main thread receives SIGSTOP, but vfork blocks it for 1 s, as a busy CPU could. The output
   * starts with that second.
   */
  private static final String SOURCE =
      """
      #include <pthread.h>
      #include <unistd.h>

      static _Atomic int byte_count;

      static void *write_output(void *unused) {
        for (;;) {
          write(STDOUT_FILENO, "x", byte_count);
          usleep(1000);
        }
      }

      int main(void) {
        pthread_t writer;
        pthread_create(&writer, NULL, write_output, NULL);
        if (vfork() == 0) {
          byte_count = 1;
          sleep(1);
          _exit(0);
        }
        return pthread_join(writer, NULL);
      }
      """;

  @Test
  void pauseReturnsOnlyAfterEveryThreadHasStopped(@TempDir Path directory) throws IOException {
    Path sourceFile = Files.writeString(directory.resolve("writer.c"), SOURCE);
    String program = directory.resolve("writer").toString();
    ChildProcess.runUtility("cc", "-pthread", "-o", program, sourceFile.toString());
    File output = directory.resolve("output").toFile();
    try (ChildProcess process = ChildProcess.start(List.of(program), Map.of(), output.toPath())) {
      Waiting.requireWithin("the first output", TIMEOUT, () -> output.length() > 0);

      process.pause();

      long byteCount = output.length();
      Waiting.sleep(Duration.ofMillis(200));
      assertThat(output).hasSize(byteCount);
      process.resume();
      Waiting.requireWithin("more output", TIMEOUT, () -> output.length() > byteCount);
      assertThat(process.isStopped()).isFalse();
    }
  }
}
