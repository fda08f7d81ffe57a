package dev.tiller.sqs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaScriptTest {
  @TempDir Path directory;

  @Test
  void sdkAndSqsConsumerNeedOnlyAnEndpointAndCredentials() throws Exception {
    runCommand("npm", "ci", "--no-audit", "--no-fund");

    assertThat(runCommand("node", "--test-reporter=tap", "sdk.test.js")).contains("# pass 3");
  }

  private String runCommand(String... command) throws IOException, InterruptedException {
    Path log = directory.resolve(command[0] + ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(new File("src/test/javascript"))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "AWS_ENDPOINT_URL_SQS", TestBrokers.getSharedEndpoint(),
                "AWS_REGION", TestBrokers.REGION.id(),
                "AWS_ACCESS_KEY_ID", "unused",
                "AWS_SECRET_ACCESS_KEY", "unused",
                "AWS_EC2_METADATA_DISABLED", "true"));
    Process process = builder.start();
    try {
      boolean succeeded = process.waitFor(5, TimeUnit.MINUTES) && process.exitValue() == 0;
      String output = Files.readString(log);
      assertThat(succeeded).as(output).isTrue();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }
}
