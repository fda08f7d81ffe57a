package dev.tiller.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.verifier.cluster.ChildProcess;
import dev.tiller.verifier.cluster.Directories;
import dev.tiller.verifier.cluster.Ports;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** A temporary PostgreSQL server on a free loopback port, with one connection to it. */
final class PostgresServer implements AutoCloseable {
  private static final File INSTALLATIONS = new File("/usr/lib/postgresql");

  private final Path binDirectory = findBinDirectory();
  private final Path directory = Files.createTempDirectory("tiller-postgres-");
  private final int port = Ports.findFreePair(candidate -> false);
  private final List<String> commandPrefix = new ArrayList<>();
  private final ChildProcess process;
  private final Connection connection;

  /** Skips the calling test if PostgreSQL is not installed. */
  PostgresServer() throws IOException {
    if (System.getProperty("user.name").equals("root")) {
      // PostgreSQL does not run as root; its package creates this account.
      commandPrefix.addAll(
          List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
      ChildProcess.runUtility("chown", "postgres", directory.toString());
    }
    ChildProcess.runUtility(
        buildCommand("initdb", "--no-sync", "--auth=trust", "--username=test")
            .toArray(String[]::new));
    process =
        ChildProcess.start(
            buildCommand(
                "postgres",
                "--listen-addresses=127.0.0.1",
                "--port=" + port,
                "--unix-socket-directories=",
                "--fsync=off"),
            Map.of(),
            directory.resolve("postgres.log"));
    connection =
        await()
            .atMost(Duration.ofSeconds(30))
            .ignoreExceptions()
            .until(() -> DriverManager.getConnection(getJdbcUrl()), Objects::nonNull);
  }

  String getJdbcUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=test";
  }

  void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  long queryNumber(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return rows.getLong(1);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
    process.terminate().join();
    Directories.deleteRecursively(directory);
  }

  private List<String> buildCommand(String program, String... arguments) {
    List<String> command = new ArrayList<>(commandPrefix);
    command.addAll(
        List.of(
            binDirectory.resolve(program).toString(), "-D", directory.resolve("data").toString()));
    command.addAll(List.of(arguments));
    return command;
  }

  private static Path findBinDirectory() {
    Optional<Path> found =
        Stream.ofNullable(INSTALLATIONS.listFiles())
            .flatMap(Stream::of)
            .map(version -> version.toPath().resolve("bin"))
            .filter(bin -> Files.isExecutable(bin.resolve("initdb")))
            .findAny();
    assumeTrue(
        found.isPresent(), "no server in " + INSTALLATIONS + "; install the package postgresql");
    return found.get();
  }
}
