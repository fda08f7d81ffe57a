package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.localcluster.ChildProcess;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmOptionsTest {
  @Test
  void warningsOfTheJvmStayOutOfACommandsResult(@TempDir Path directory) throws Exception {
    List<String> jvmFlags =
        List.of(
            "@../../cli/src/main/distribution/conf/jvm.options",
            "-XX:NewSize=32m",
            "-XX:MaxNewSize=16m");
    Path outputFile = directory.resolve("output");
    Path errorFile = directory.resolve("error");

    new ProcessBuilder(
            ChildProcess.buildJavaCommand(jvmFlags, Tiller.class.getName(), List.of("-V")))
        .redirectOutput(outputFile.toFile())
        .redirectError(errorFile.toFile())
        .start()
        .waitFor();

    assertThat(outputFile).content().startsWith("tiller ").hasLineCount(1);
    assertThat(errorFile).content().contains("MaxNewSize");
  }

  @Test
  void oneCpuSelectsG1() throws Exception {
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "@../../cli/src/main/distribution/conf/jvm.options",
                "-XX:ActiveProcessorCount=1",
                "-XX:+PrintCommandLineFlags",
                "-version")
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader().lines()).anyMatch(line -> line.contains("-XX:+UseG1GC"));
  }
}
