package dev.tiller.storage.wal;

import dev.tiller.storage.StorageException;
import dev.tiller.storage.file.FileSystem;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * What a write-ahead log needs from its host. No task waits for another, so one thread may serve
 * both executors. Executors must not run a task inside {@code execute}, or interrupt one.
 *
 * @param fileSystem a directory that only this log uses
 * @param flushExecutor writes and syncs batches; in production a dedicated thread
 * @param backgroundExecutor preallocates, reuses and deletes segments
 * @param fatalErrorHandler called at most once, on any thread, when a write or sync fails; the
 *     durable position never advances afterwards
 */
public record WalEnvironment(
    FileSystem fileSystem,
    Executor flushExecutor,
    Executor backgroundExecutor,
    FlushPacer flushPacer,
    MeterRegistry meterRegistry,
    Consumer<StorageException> fatalErrorHandler) {}
