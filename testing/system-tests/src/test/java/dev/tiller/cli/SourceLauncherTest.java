package dev.tiller.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a copy of the repository's {@code ./tiller} with a stub for Maven. */
class SourceLauncherTest {
  @TempDir private Path root;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cli/src/main/java/Main.java",
        "cli/src/assembly/distribution.xml",
        "examples/src/main/java/Example.java",
        "examples/sql/outbox.sql",
        "examples/python/worker.py"
      })
  void sourceThatIsNewerThanTheDistributionStartsABuild(String source) throws IOException {
    Files.copy(Path.of("../../tiller"), root.resolve("tiller"));
    Path timestamp = writeFile("testing/tools/target/distribution/build-timestamp", "");
    Files.setLastModifiedTime(timestamp, FileTime.fromMillis(0));
    assertThat(writeFile("bin/mvn", "#!/bin/sh\nexit 1\n").toFile().setExecutable(true)).isTrue();
    assertThat(runLauncher()).doesNotContain("Building Tiller");

    writeFile(source, "");

    assertThat(runLauncher()).contains("Building Tiller");
  }

  private Path writeFile(String relativePath, String content) throws IOException {
    Path file = root.resolve(relativePath);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, content);
  }

  private String runLauncher() throws IOException {
    ProcessBuilder builder = new ProcessBuilder("bash", root.resolve("tiller").toString());
    builder.environment().put("PATH", root.resolve("bin") + ":" + System.getenv("PATH"));
    Process process = builder.redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }
}
