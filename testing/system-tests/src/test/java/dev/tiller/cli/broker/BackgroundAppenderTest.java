package dev.tiller.cli.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.joran.spi.JoranException;
import dev.tiller.shard.AuditLine;
import dev.tiller.shard.AuditLog;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses the configuration of the distribution, at the level WARN. */
@Timeout(60)
class BackgroundAppenderTest {
  private final LoggerContext context = new LoggerContext();
  private final Logger log = context.getLogger("test");
  private final Logger audit = context.getLogger(AuditLog.class);
  private final CompletableFuture<Void> readerResumed = new CompletableFuture<>();
  private final ByteArrayOutputStream output =
      new ByteArrayOutputStream() {
        @Override
        public void flush() {
          readerResumed.join();
        }
      };
  private final PrintStream stream = new PrintStream(output, false, UTF_8);
  private Path auditFile;

  @BeforeEach
  void configureLogging(@TempDir Path directory) throws JoranException {
    context.setMDCAdapter(new LogbackMDCAdapter());
    context.putProperty("TILLER_LOG_LEVEL", "WARN");
    JoranConfigurator configurator = new JoranConfigurator();
    configurator.setContext(context);
    configurator.doConfigure(getClass().getResource("/logback.xml"));
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    OutputStreamAppender<ILoggingEvent> appender = new OutputStreamAppender<>();
    appender.setContext(context);
    appender.setEncoder(
        ((OutputStreamAppender<ILoggingEvent>) root.iteratorForAppenders().next()).getEncoder());
    appender.setOutputStream(stream);
    appender.start();
    root.iteratorForAppenders().forEachRemaining(root::detachAppender);
    root.addAppender(appender);
    auditFile = directory.resolve("audit.log");
    BackgroundAppender.wrapAppenders(context, stream, auditFile);
  }

  @Test
  void writesAuditLinesAtAnyLevel() {
    readerResumed.complete(null);

    log.info("ordinary line");
    audit.info("audit line");

    await().until(() -> output.toString(UTF_8).contains("audit line"));
    assertThat(output.toString(UTF_8)).doesNotContain("ordinary line");
  }

  @Test
  void blockedOutputStopsNoCallerAndLosesNoAuditLine() {
    logAuditLine("first change").join();
    assertThat(auditFile).content().contains("first change");

    for (int count = 0; count < BackgroundAppender.MAX_QUEUED_LINES; count++) {
      log.warn("ordinary line");
    }
    logAuditLine("second change").join();
    assertThat(auditFile).content().contains("second change");

    readerResumed.complete(null);
    await().until(() -> output.toString(UTF_8).contains("lacks 2 lines"));
  }

  @Test
  void failedOutputLosesNoAuditLine() {
    readerResumed.complete(null);
    stream.close();

    for (int index = 0; index < 10; index++) {
      logAuditLine("change " + index).join();
      assertThat(auditFile).content().contains("change " + index);
    }
  }

  @Test
  void fullFileRefusesChangesUntilItIsMoved() throws IOException {
    readerResumed.complete(null);
    stream.close();
    try (RandomAccessFile sparseFile = new RandomAccessFile(auditFile.toFile(), "rw")) {
      sparseFile.setLength(BackgroundAppender.MAX_AUDIT_FILE_BYTES);
    }

    assertThatThrownBy(logAuditLine("first change")::join).hasMessageContaining("takes an audit");
    assertThat(auditFile).hasSize(BackgroundAppender.MAX_AUDIT_FILE_BYTES);

    Files.move(auditFile, auditFile.resolveSibling("collected.log"));
    logAuditLine("second change").join();
    assertThat(auditFile).content().contains("second change");
  }

  /** Opening a FIFO blocks until it has a reader. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void blockedOutputAndFileStopNoCallerAndRefuseTheChange()
      throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("mkfifo", auditFile.toString()).start().waitFor()).isZero();

    CompletableFuture<Void> written = logAuditLine("change");

    assertThatThrownBy(written::join).hasMessageContaining("takes an audit line");
    try (BufferedReader reader = Files.newBufferedReader(auditFile)) {
      assertThat(reader.readLine()).contains("change");
    }
  }

  @Test
  void failedOutputAndFileRefuseChangesUntilTheFileIsWritable() throws IOException {
    readerResumed.complete(null);
    stream.close();
    Files.createDirectory(auditFile);
    assertThatThrownBy(logAuditLine("first change")::join)
        .hasMessageContaining("takes an audit line");

    Files.delete(auditFile);
    logAuditLine("second change").join();

    assertThat(auditFile).content().contains("second change");
  }

  @Test
  void reportsForHowLongTheOutputIsBlocked() {
    assertThat(BackgroundAppender.getOutputDelayMs(context)).isZero();

    log.warn("ordinary line");
    await().until(() -> BackgroundAppender.getOutputDelayMs(context) > 100);

    readerResumed.complete(null);
    await().until(() -> BackgroundAppender.getOutputDelayMs(context) == 0);
  }

  private CompletableFuture<Void> logAuditLine(String text) {
    AuditLine line = new AuditLine(text);
    audit.info("Audit: {}", line);
    return line.getWriteResult();
  }
}
