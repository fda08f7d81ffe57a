package dev.tiller.cli.broker;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.FileAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import dev.tiller.shard.AuditLog;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.PrintStream;
import java.nio.file.Path;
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
 * Writes a broker's log on a thread of its own, so that a blocked output stops no event loop. An
 * audit line must precede its change, so one that the output rejects or does not take in time is
 * appended to a file. Other lines are queued, and beyond a limit dropped and counted. Thread-safe.
 */
final class BackgroundAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
  static final int MAX_QUEUED_LINES = 1000;

  private static final Duration AUDIT_TIMEOUT = Duration.ofMillis(100);
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(2);

  private final Logger root;
  private final OutputStreamAppender<ILoggingEvent> output;
  private final PrintStream stream;
  private final Path auditFile;
  private final FileAppender<ILoggingEvent> auditFileAppender = new FileAppender<>();
  private final Executor writer =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("log", true));
  private final Semaphore queueSlots = new Semaphore(MAX_QUEUED_LINES);
  private final AtomicLong droppedCount = new AtomicLong();
  private volatile OptionalLong writeStartNanos = OptionalLong.empty();

  /** An audit line has timed out, and the output has not taken it since. */
  private volatile CompletableFuture<Boolean> overdueWrite =
      CompletableFuture.completedFuture(true);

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
    boolean queued = queueSlots.tryAcquire();
    if (queued) {
      writer.execute(() -> writeEvent(event, written));
    } else {
      droppedCount.incrementAndGet();
    }
    if (event.getLoggerName().equals(AuditLog.class.getName())
        && !(queued && awaitWrite(written))) {
      appendToAuditFile(event);
    }
  }

  /** Returns whether the line was written. Waits only once for a blocked output. */
  private boolean awaitWrite(CompletableFuture<Boolean> written) {
    if (!overdueWrite.isDone()) {
      return false;
    }
    boolean succeeded =
        written
            .copy()
            .completeOnTimeout(false, AUDIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    if (!succeeded) {
      overdueWrite = written;
    }
    return succeeded;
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

  /** Creates the file with its first line. */
  private synchronized void appendToAuditFile(ILoggingEvent event) {
    if (!auditFileAppender.isStarted()) {
      auditFileAppender.setContext(getContext());
      auditFileAppender.setFile(auditFile.toString());
      auditFileAppender.setEncoder(output.getEncoder());
      auditFileAppender.start();
    }
    auditFileAppender.doAppend(event);
  }
}
