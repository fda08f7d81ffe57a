package dev.tiller.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.FileUpload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(S3Server.Resolver.class)
class S3LocationTest {
  private static final int PART_BYTES = 8 << 20;

  private final S3Server server;

  S3LocationTest(S3Server server) {
    this.server = server;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, PART_BYTES, PART_BYTES + 1, 2 * PART_BYTES})
  void returnsCommittedFile(int sizeBytes) throws IOException {
    byte[] content = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(content);
    try (BackupLocation location = server.openLocation("s3://backups/size " + sizeBytes + "/")) {
      try (FileUpload upload = location.createFile("directory/file")) {
        for (int offset = 0; offset < sizeBytes; offset += 300_000) {
          int length = Math.min(300_000, sizeBytes - offset);
          upload.write(Arrays.copyOfRange(content, offset, offset + 300_000), length);
        }
        upload.commit();
      }

      assertThat(location.listDirectories()).containsExactly("directory");
      try (InputStream input = location.openFile("directory/file")) {
        assertThat(Arrays.equals(input.readAllBytes(), content)).isTrue();
      }
    }
  }

  @Test
  void uncommittedFileIsMissing() throws IOException {
    try (BackupLocation location = server.openLocation("s3://backups/uncommitted")) {
      try (FileUpload upload = location.createFile("directory/file")) {
        upload.write(new byte[PART_BYTES + 1], PART_BYTES + 1);
      }

      assertThatThrownBy(() -> location.openFile("directory/file"))
          .isInstanceOf(NoSuchFileException.class);
    }
  }

  @Test
  void wrongCredentialsFailWithoutBeingShown() throws IOException {
    Map<String, String> environment = new HashMap<>(server.getEnvironment());
    environment.put("AWS_SECRET_ACCESS_KEY", "wrong-secret");
    try (BackupLocation location = S3Server.openLocation("s3://backups", environment)) {
      assertThatThrownBy(location::listDirectories)
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll("s3://backups", "403")
          .hasMessageNotContainingAny("wrong-secret", S3Server.ACCESS_KEY_ID);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"})
  void missingVariableIsRefusedBeforeAnyClientExists(String name) {
    Map<String, String> environment = new HashMap<>(server.getEnvironment());
    environment.remove(name);

    assertThatThrownBy(() -> Locations.parseLocation("s3://backups", environment))
        .hasMessageContaining(name);
  }

  @Test
  void misspelledUrlIsNoDirectory() {
    assertThatThrownBy(() -> Locations.parseLocation("s3:/backups", server.getEnvironment()))
        .hasMessageContaining("s3://");
  }

  @Test
  void endpointWithPasswordIsRefused() {
    Map<String, String> environment = new HashMap<>(server.getEnvironment());
    environment.put("AWS_ENDPOINT_URL", "http://user:password@127.0.0.1:" + server.port());

    assertThatThrownBy(() -> Locations.parseLocation("s3://backups", environment))
        .hasMessageContaining("AWS_ENDPOINT_URL")
        .hasMessageNotContaining("password");
  }
}
