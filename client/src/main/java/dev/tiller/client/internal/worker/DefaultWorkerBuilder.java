package dev.tiller.client.internal.worker;

import dev.tiller.client.AsyncHandler;
import dev.tiller.client.AttemptScope;
import dev.tiller.client.CommitListener;
import dev.tiller.client.FailureListener;
import dev.tiller.client.Handler;
import dev.tiller.client.Interceptor;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerException;
import dev.tiller.client.Worker;
import dev.tiller.client.WorkerBuilder;
import dev.tiller.client.internal.Arguments;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Throwables;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.Validation;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Validates a worker's settings on the application's thread. */
public final class DefaultWorkerBuilder implements WorkerBuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);

  private final ClientContext context;
  private final HandlerIsolation isolation;
  private final List<String> queues;
  private int concurrency = 1;
  private int leaseMs;
  private boolean autoRenew = true;
  private int maxRunLength = 256;
  private int maxPendingCommits = 4096;
  private @Nullable Executor executor;
  private @Nullable CommitListener commitListener;
  private FailureListener failureListener = DefaultWorkerBuilder::logError;

  /** Creates a builder with the default settings. */
  public DefaultWorkerBuilder(
      ClientContext context, HandlerIsolation isolation, Collection<String> queues) {
    this.isolation = isolation;
    this.context = context;
    this.queues = queues.stream().distinct().toList();
    Arguments.checkRange("queue count", this.queues.size(), 1, Limits.MAX_QUEUES_PER_SUBSCRIPTION);
    this.queues.forEach(queue -> Arguments.throwIfRefused(Validation.checkName("queue", queue)));
  }

  @Override
  public WorkerBuilder concurrency(int concurrency) {
    this.concurrency = Arguments.checkRange("concurrency", concurrency, 1, Limits.MAX_CREDIT);
    return this;
  }

  @Override
  public WorkerBuilder leaseDuration(Duration leaseDuration) {
    leaseMs =
        Arguments.toCheckedMs(
            "leaseDuration", leaseDuration, Limits.MIN_LEASE_MS, Limits.MAX_LEASE_MS);
    return this;
  }

  @Override
  public WorkerBuilder autoRenew(boolean autoRenew) {
    this.autoRenew = autoRenew;
    return this;
  }

  @Override
  public WorkerBuilder maxRunLength(int maxRunLength) {
    this.maxRunLength =
        Arguments.checkRange("maxRunLength", maxRunLength, 1, Limits.MAX_RUN_LENGTH);
    return this;
  }

  @Override
  public WorkerBuilder maxPendingCommits(int maxPendingCommits) {
    this.maxPendingCommits =
        Arguments.checkRange("maxPendingCommits", maxPendingCommits, 0, Limits.MAX_CREDIT);
    return this;
  }

  @Override
  public WorkerBuilder executor(Executor executor) {
    this.executor = Objects.requireNonNull(executor, "executor");
    return this;
  }

  @Override
  public WorkerBuilder onCommit(CommitListener listener) {
    commitListener = Objects.requireNonNull(listener, "listener");
    return this;
  }

  @Override
  public WorkerBuilder onError(Consumer<Throwable> listener) {
    Objects.requireNonNull(listener, "listener");
    return onFailure((message, error) -> listener.accept(error));
  }

  @Override
  public WorkerBuilder onFailure(FailureListener listener) {
    failureListener = Objects.requireNonNull(listener, "listener");
    return this;
  }

  @Override
  public Worker start(Handler handler) {
    Objects.requireNonNull(handler, "handler");
    return startWorker(
        (message, transaction) -> {
          handler.handle(message, transaction);
          return CompletableFuture.completedFuture(null);
        },
        context.getHandlerExecutor());
  }

  @Override
  public Worker startAsync(AsyncHandler handler) {
    return startWorker(Objects.requireNonNull(handler, "handler"), context.getCallbackExecutor());
  }

  private Worker startWorker(AsyncHandler handler, Executor defaultExecutor) {
    DefaultWorker worker =
        new DefaultWorker(
            context,
            isolation,
            new WorkerSettings(
                queues,
                concurrency,
                leaseMs,
                autoRenew,
                maxRunLength,
                maxPendingCommits,
                interceptHandler(handler),
                context.getInterceptor(),
                executor != null ? context.getHandlerExecutor() : defaultExecutor,
                executor,
                commitListener,
                failureListener));
    if (!context.tryExecute(worker::startSubscriptions)) {
      worker.refuseStart();
    }
    return worker;
  }

  private AsyncHandler interceptHandler(AsyncHandler handler) {
    Interceptor interceptor = context.getInterceptor();
    return (message, transaction) -> {
      try (AutoCloseable scope = interceptor.onHandle(message)) {
        if (scope instanceof AttemptScope attempt) {
          ((StagedTransaction) transaction).setAttemptScope(attempt);
        }
        return handler.handle(message, transaction);
      }
    };
  }

  private static void logError(@Nullable ReceivedMessage message, Throwable error) {
    if (message == null
        || (error instanceof TillerException failure && failure.getMessageId() != null)) {
      LOGGER.warn("Worker operation failed: {}", error.getMessage());
    } else {
      Throwables.logSafely(LOGGER, "Handler failed for " + message, error);
    }
  }
}
