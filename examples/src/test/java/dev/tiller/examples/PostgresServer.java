package dev.tiller.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.junit.EmbeddedBroker;
import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.Ports;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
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
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A temporary PostgreSQL server on a free loopback port, with one connection to it. Its commits are
 * asynchronous by default.
 */
final class PostgresServer implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final File INSTALLATIONS = new File("/usr/lib/postgresql");

  private final Path binDirectory = findBinDirectory();
  private final Path directory = Files.createTempDirectory("tiller-postgres-");
  private final int port = Ports.reserveFreePair();
  private final List<String> commandPrefix = new ArrayList<>();
  private ChildProcess process;
  private Connection connection;

  /** Skips the calling test if PostgreSQL is not installed. */
  PostgresServer() throws IOException, SQLException {
    if (System.getProperty("user.name").equals("root")) {
      // PostgreSQL does not run as root; its package creates this account.
      commandPrefix.addAll(
          List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
      ChildProcess.runUtility("chown", "postgres", directory.toString());
    }
    ChildProcess.runUtility(
        buildCommand("initdb", "--no-sync", "--auth=trust", "--username=test")
            .toArray(String[]::new));
    startServer();
    executeSql(
        """
        CREATE SCHEMA faults;
        CREATE FUNCTION faults.wait_for_lock() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NULL; END';
        CREATE FUNCTION faults.record_durability() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN
            INSERT INTO faults.durability VALUES (current_setting('synchronous_commit'));
            RETURN NULL;
          END $$;
        CREATE TABLE faults.durability (setting text);
        """);
  }

  private void startServer() {
    process =
        ChildProcess.start(
            buildCommand(
                "postgres",
                "--listen-addresses=127.0.0.1",
                "--port=" + port,
                "--unix-socket-directories=",
                "--fsync=off",
                "--max-prepared-transactions=1",
                "--synchronous-commit=off"),
            Map.of(),
            directory.resolve("postgres.log"));
    connection =
        await()
            .atMost(Duration.ofSeconds(30))
            .ignoreExceptions()
            .until(() -> DriverManager.getConnection(getJdbcUrl()), Objects::nonNull);
  }

  private void stopServer() throws SQLException {
    connection.close();
    // An immediate shutdown would lose the test's own asynchronous commits.
    ChildProcess.runUtility(buildCommand("pg_ctl", "stop", "--mode=fast").toArray(String[]::new));
    process.close();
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

  void awaitNumber(String sql, long expected) {
    await().atMost(TIMEOUT).until(() -> queryNumber(sql), number -> number == expected);
  }

  void executeFile(String path) throws SQLException {
    try {
      executeSql(Files.readString(Path.of(path)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  void awaitRelayStop() {
    awaitNumber("SELECT count(stop_reason) FROM outbox_counter", 1);
  }

  /** Waits until the relay has stopped, and resumes it as an operator does. */
  void resumeStoppedRelay() throws SQLException {
    awaitRelayStop();
    executeFile("sql/resume-relay.sql");
  }

  /** Asserts that {@code faults.record_durability} has fired, and only in synchronous commits. */
  void assertDurableWrites() throws SQLException {
    assertThat(queryNumber("SELECT count(*) FROM faults.durability")).isPositive();
    assertThat(queryNumber("SELECT count(*) FROM faults.durability WHERE setting <> 'on'"))
        .isZero();
  }

  void dumpDatabase() {
    dumpDatabase("--clean");
  }

  void dumpDatabase(String... options) {
    runClient("pg_dump", options);
  }

  /** Restarts the server, and copies its files meanwhile. */
  void backUpFiles(String backupName) throws SQLException {
    copyFiles("data", backupName);
  }

  void restoreFiles(String backupName) throws SQLException {
    copyFiles(backupName, "data");
  }

  private void copyFiles(String sourceName, String targetName) throws SQLException {
    stopServer();
    String target = directory.resolve(targetName).toString();
    ChildProcess.runUtility("rm", "-rf", target);
    ChildProcess.runUtility("cp", "--archive", directory.resolve(sourceName).toString(), target);
    startServer();
  }

  /** Replaces the database with its last dump. */
  void restoreDatabase() {
    runClient("psql", "--set=ON_ERROR_STOP=1");
  }

  ChildProcess startExample(Class<?> example, EmbeddedBroker broker) {
    return startExample(example, broker, getJdbcUrl());
  }

  ChildProcess startExample(Class<?> example, EmbeddedBroker broker, String jdbcUrl) {
    List<String> command =
        ChildProcess.buildJavaCommand(
            List.of("-Xmx128m"), example.getName(), List.of(broker.getBootstrap(), jdbcUrl));
    return ChildProcess.start(command, Map.of(), directory.resolve("example.log"));
  }

  String readExampleLog() throws IOException {
    return Files.readString(directory.resolve("example.log"));
  }

  /**
   * Starts an example, and applies {@code fault} while it is in the trigger {@code
   * faults.wait_for_lock}.
   */
  ChildProcess interruptAtTrigger(
      Class<?> example, EmbeddedBroker broker, Consumer<ChildProcess> fault) throws SQLException {
    String waiterQuery =
        "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
    executeSql("SELECT pg_advisory_lock(1)");
    try {
      ChildProcess child = startExample(example, broker);
      await().atMost(TIMEOUT).until(() -> queryNumber(waiterQuery) > 0);
      fault.accept(child);
      return child;
    } finally {
      executeSql("SELECT pg_advisory_unlock(1)");
    }
  }

  @Override
  public void close() throws SQLException {
    stopServer();
    Directories.deleteRecursively(directory);
  }

  private void runClient(String program, String... options) {
    List<String> command = new ArrayList<>(List.of(binDirectory.resolve(program).toString()));
    command.addAll(List.of(options));
    command.add("--file=" + directory.resolve("dump.sql"));
    command.add("--dbname=postgresql://test@127.0.0.1:" + port + "/postgres");
    ChildProcess.runUtility(command.toArray(String[]::new));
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
