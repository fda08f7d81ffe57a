package dev.tiller.client.internal.worker;

import dev.tiller.client.AsyncHandler;
import dev.tiller.client.CommitListener;
import dev.tiller.client.FailureListener;
import dev.tiller.client.Interceptor;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@link dev.tiller.client.WorkerBuilder}. A {@code leaseMs} of 0 is unset.
 *
 * @param executor one of the client's own, which the loop may call
 * @param applicationExecutor if set, {@code executor} only passes the handlers on to it
 */
record WorkerSettings(
    List<String> queues,
    int concurrency,
    int leaseMs,
    boolean autoRenew,
    int maxRunLength,
    int maxPendingCommits,
    AsyncHandler handler,
    Interceptor interceptor,
    Executor executor,
    @Nullable Executor applicationExecutor,
    @Nullable CommitListener commitListener,
    FailureListener failureListener) {}
