package dev.tiller.client.internal.worker;

import dev.tiller.client.AsyncHandler;
import dev.tiller.client.CommitListener;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The values of a {@link dev.tiller.client.WorkerBuilder}. A {@code leaseMs} of 0 is unset. */
record WorkerSettings(
    List<String> queues,
    int concurrency,
    int leaseMs,
    boolean autoRenew,
    int maxRunLength,
    int maxPendingCommits,
    AsyncHandler handler,
    Executor executor,
    CommitListener commitListener,
    Consumer<Throwable> errorListener) {}
