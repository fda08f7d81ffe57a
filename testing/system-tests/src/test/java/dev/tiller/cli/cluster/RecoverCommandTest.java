package dev.tiller.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.Header;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoverCommandTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --yes                                      | Give --to LOCATION
          --dry-run --replicas=2                     | --replicas must be 1, 3 or 5
          --dry-run --replicas=3 --brokers=a:1       | --brokers has 1 addresses
          --dry-run --brokers=a:1,b:1                | at least three brokers
          --dry-run                                  | found no data directory
          --dry-run no-such-directory                | no-such-directory is not a directory
          """)
  void invalidArgumentsAreRefusedWithoutCreatingAFile(String arguments, String expectedError) {
    RecoverCommandRun run =
        RecoverCommandRun.runCommand(
            Stream.concat(Stream.of(directory), Stream.of(arguments.split(" "))).toArray());

    assertThat(run.exitCode()).isNotZero();
    assertThat(run.errorOutput()).contains(expectedError);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void exportedMessagesHaveTheFieldsThatSendReads() throws IOException {
    Header header = Header.newBuilder().setName("trace").setValue("7").build();
    try (ExportFiles files = new ExportFiles(directory)) {
      files.writeMessage(
          "orders",
          ByteString.copyFromUtf8("a"),
          List.of(header),
          ByteString.copyFromUtf8("text"),
          5);
      files.writeMessage("orders", ByteString.EMPTY, List.of(), ByteString.fromHex("ff"), 0);
    }

    assertThat(directory.resolve("messages.jsonl"))
        .hasContent(
            """
            {"queue":"orders","key":"a","headers":{"trace":"7"},"delay_ms":5,"body":"text"}
            {"queue":"orders","body_base64":"/w=="}
            """);
  }
}
