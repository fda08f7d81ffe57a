package dev.tiller.cli.backup;

import static org.awaitility.Awaitility.await;

import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupLocations;
import dev.tiller.backup.FileUpload;
import dev.tiller.client.internal.admin.BackupCalls;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/**
 * SeaweedFS on loopback, from the program {@code weed} that {@code .ci/run} installs. It creates a
 * bucket with its first file.
 */
record S3Server(ChildProcess process, Path directory, int port) implements AutoCloseable {
  static final String CREDENTIAL_PREFIX = "test-credential-";
  static final String ACCESS_KEY_ID = CREDENTIAL_PREFIX + "id";
  static final String SECRET_ACCESS_KEY = CREDENTIAL_PREFIX + "secret";
  private static final Path PROGRAM = Path.of("../../.tools/seaweedfs/bin/weed");

  /** Injects one instance into all tests of this module, or skips them without the program. */
  static final class Resolver extends TypeBasedParameterResolver<S3Server>
      implements ExecutionCondition {
    @Override
    public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
      return Files.isExecutable(PROGRAM)
          ? ConditionEvaluationResult.enabled(PROGRAM + " exists")
          : ConditionEvaluationResult.disabled(PROGRAM + " is missing; .ci/run installs it");
    }

    @Override
    public S3Server resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .computeIfAbsent(S3Server.class, key -> startServer(), S3Server.class);
    }
  }

  /** Returns the variables with which a command uses this server and nothing else. */
  Map<String, String> getEnvironment() {
    return Map.of(
        "AWS_ENDPOINT_URL",
        "http://127.0.0.1:" + port,
        "AWS_ACCESS_KEY_ID",
        ACCESS_KEY_ID,
        "AWS_SECRET_ACCESS_KEY",
        SECRET_ACCESS_KEY,
        "AWS_SESSION_TOKEN",
        "",
        "AWS_EC2_METADATA_DISABLED",
        "true");
  }

  BackupLocation openLocation(String url) throws IOException {
    return openLocation(url, getEnvironment());
  }

  static BackupLocation openLocation(String url, Map<String, String> environment)
      throws IOException {
    return BackupLocations.openLocation(
        BackupCalls.toStorage(Locations.parseLocation(url, environment)));
  }

  @Override
  public void close() {
    process.close();
    Directories.deleteRecursively(directory);
  }

  private static S3Server startServer() {
    try {
      Path directory = Files.createTempDirectory("tiller-s3-");
      Path identities =
          Files.writeString(
              directory.resolve("identities.json"),
              """
              {"identities": [{"name": "test", "actions": ["Admin"],
                "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
              """
                  .formatted(ACCESS_KEY_ID, SECRET_ACCESS_KEY));
      List<String> command =
          new ArrayList<>(
              List.of(
                  PROGRAM.toString(),
                  "server",
                  "-s3",
                  "-dir=" + directory,
                  "-ip=127.0.0.1",
                  "-ip.bind=127.0.0.1",
                  "-master.telemetry=false",
                  "-master.peers=none",
                  "-master.volumeSizeLimitMB=256",
                  "-volume.max=100",
                  "-volume.minFreeSpace=0",
                  "-filer.localSocket=" + directory.resolve("filer.sock"),
                  "-s3.localSocket=" + directory.resolve("s3.sock"),
                  "-s3.port.iceberg=0",
                  "-s3.config=" + identities));
      int port = 0;
      for (String service : List.of("master", "volume", "filer", "s3")) {
        port = Ports.reserveFreePair();
        command.add("-%s.port=%d".formatted(service, port));
        command.add("-%s.port.grpc=%d".formatted(service, port + 1));
      }
      ChildProcess process =
          ChildProcess.start(
              command, Map.of("AWS_EC2_METADATA_DISABLED", "true"), directory.resolve("weed.log"));
      S3Server server = new S3Server(process, directory, port);
      await().atMost(Duration.ofMinutes(2)).ignoreExceptions().untilAsserted(server::createBucket);
      return server;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void createBucket() throws IOException {
    try (BackupLocation location = openLocation("s3://backups");
        FileUpload upload = location.createFile("probe/file")) {
      upload.write(new byte[2000], 2000);
      upload.commit();
    }
  }
}
