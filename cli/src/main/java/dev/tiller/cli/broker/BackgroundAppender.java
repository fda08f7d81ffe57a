package dev.tiller.cli.broker;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import dev.tiller.shard.AuditLine;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes a broker's log on threads of its own, so that no caller waits for an output. An audit line
 * that the output rejects or does not take in time is appended to a file, and its {@link AuditLine}
 * reports whether either took it. Other lines are queued, and beyond a limit dropped and counted.
 * Thread-safe.
 */
final class BackgroundAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
  static final int MAX_QUEUED_LINES = 1000;

  /**
   * A file of this size takes no more lines, so that a failed output cannot fill the data volume.
   */
  static final long MAX_AUDIT_FILE_BYTES = 256 << 20;

  private static final Duration AUDIT_TIMEOUT = Duration.ofMillis(100);
  private static final Duration AUDIT_FILE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(2);

  private final Logger root;
  private final OutputStreamAppender<ILoggingEvent> output;
  private final PrintStream stream;
  private final Path auditFile;
  private final Executor auditFileWriter =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("audit-file", true));
  private final Semaphore auditFileQueueSlots = new Semaphore(MAX_QUEUED_LINES);
  private final Executor writer =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("log", true));
  private final Semaphore queueSlots = new Semaphore(MAX_QUEUED_LINES);
  private final AtomicLong droppedCount = new AtomicLong();
  private volatile OptionalLong writeStartNanos = OptionalLong.empty();

  private BackgroundAppender(
      Logger root, OutputStreamAppender<ILoggingEvent> output, PrintStream stream, Path auditFile) {
    this.stream = stream;
    this.root = root;
    this.output = output;
    this.auditFile = auditFile;
  }

  /** Wraps the appenders of {@code logback.xml}, which write to standard error. */
  static void wrapAppenders(LoggerContext context, Path auditFile) {
    wrapAppenders(context, System.err, auditFile);
  }

  /**
   * Moves each stream appender of the root logger behind an instance. They write to {@code stream},
   * which hides its errors from them.
   */
  static void wrapAppenders(LoggerContext context, PrintStream stream, Path auditFile) {
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.iteratorForAppenders()
        .forEachRemaining(
            appender -> {
              if (appender instanceof OutputStreamAppender<ILoggingEvent> output) {
                BackgroundAppender wrapper =
                    new BackgroundAppender(root, output, stream, auditFile);
                wrapper.setContext(context);
                wrapper.start();
                root.addAppender(wrapper);
                root.detachAppender(output);
              }
            });
  }

  /** Waits for the queued lines, unless the output is blocked. Call it before the process ends. */
  static void flushAppenders(LoggerContext context) {
    for (BackgroundAppender wrapper : listWrappers(context)) {
      CompletableFuture.runAsync(() -> {}, wrapper.writer)
          .completeOnTimeout(null, FLUSH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
  }

  /** Returns for how long an output has been taking its current line, or 0. */
  static long getOutputDelayMs(LoggerContext context) {
    return listWrappers(context).stream()
        .flatMapToLong(wrapper -> wrapper.writeStartNanos.stream())
        .map(startNanos -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos))
        .max()
        .orElse(0);
  }

  private static List<BackgroundAppender> listWrappers(LoggerContext context) {
    return ImmutableList.copyOf(
        Iterators.filter(
            context.getLogger(Logger.ROOT_LOGGER_NAME).iteratorForAppenders(),
            BackgroundAppender.class));
  }

  @Override
  protected void append(ILoggingEvent event) {
    event.prepareForDeferredProcessing();
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    if (queueSlots.tryAcquire()) {
      writer.execute(() -> writeEvent(event, written));
    } else {
      droppedCount.incrementAndGet();
      written.complete(false);
    }
    Object[] arguments = event.getArgumentArray();
    if (arguments != null && arguments.length == 1 && arguments[0] instanceof AuditLine line) {
      line.addPendingWrite(writeAuditLine(event, written));
    }
  }

  /** Uses the file unless {@code written} yields true in time. */
  private CompletableFuture<Void> writeAuditLine(
      ILoggingEvent event, CompletableFuture<Boolean> written) {
    long nowNanos = System.nanoTime();
    long blockedNanos = nowNanos - writeStartNanos.orElse(nowNanos);
    return written
        .completeOnTimeout(false, AUDIT_TIMEOUT.toNanos() - blockedNanos, TimeUnit.NANOSECONDS)
        .thenCompose(isWritten -> isWritten ? written : submitToAuditFile(event))
        .thenAccept(
            isWritten -> {
              if (!isWritten) {
                throw new IllegalStateException(
                    "neither standard error nor " + auditFile + " takes an audit line");
              }
            });
  }

  private void writeEvent(ILoggingEvent event, CompletableFuture<Boolean> written) {
    writeStartNanos = OptionalLong.of(System.nanoTime());
    output.doAppend(event);
    writeStartNanos = OptionalLong.empty();
    written.complete(!stream.checkError());
    queueSlots.release();
    long count = droppedCount.getAndSet(0);
    if (count > 0) {
      String message =
          "The log's output was blocked and lacks %d lines; the audit lines among them are in %s"
              .formatted(count, auditFile);
      output.doAppend(new LoggingEvent(Logger.FQCN, root, Level.WARN, message, null, null));
    }
  }

  /** Yields whether the line was written within {@link #AUDIT_FILE_TIMEOUT}. */
  private CompletableFuture<Boolean> submitToAuditFile(ILoggingEvent event) {
    if (!auditFileQueueSlots.tryAcquire()) {
      return CompletableFuture.completedFuture(false);
    }
    return CompletableFuture.supplyAsync(() -> tryAppendToAuditFile(event), auditFileWriter)
        .whenComplete((isWritten, failure) -> auditFileQueueSlots.release())
        // A timeout of the stage itself would skip the release.
        .copy()
        .completeOnTimeout(false, AUDIT_FILE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private boolean tryAppendToAuditFile(ILoggingEvent event) {
    try {
      if (auditFile.toFile().length() >= MAX_AUDIT_FILE_BYTES) {
        throw new IOException(
            "it has reached its limit of " + MAX_AUDIT_FILE_BYTES + " bytes; move it elsewhere");
      }
      Files.write(
          auditFile,
          output.getEncoder().encode(event),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
      return true;
    } catch (IOException e) {
      root.error("Cannot append an audit line to {}: {}", auditFile, e.toString());
      return false;
    }
  }
}
