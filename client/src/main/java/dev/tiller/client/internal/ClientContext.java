package dev.tiller.client.internal;

import dev.tiller.client.Interceptor;
import dev.tiller.client.TillerException;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.TokenSecrets;
import dev.tiller.protocol.routing.ClusterPin;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.ShardLocation;
import dev.tiller.protocol.routing.ShardRouter;
import dev.tiller.protocol.waits.WaitLog;
import dev.tiller.protocol.waits.WaitSampler;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Wait;
import dev.tiller.transport.BatchedTimers;
import dev.tiller.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.StampedLock;
import java.util.random.RandomGenerator;

/**
 * What the parts of one client share. Its methods are thread-safe, but the objects that they return
 * belong to the loop.
 */
public final class ClientContext {
  private final ClientEnvironment environment;
  private final ClientSettings settings;
  private final Interceptor interceptor;
  private final WaitLog waitLog = new WaitLog();
  private final WaitSampler waits;
  private final ShardRouter router;

  private final QueueDirectory queues;
  private final FeatureLevelCache featureLevels;
  private final Map<Integer, SendWindow> sendWindowsByShard = new HashMap<>();
  private final BacklogHistory backlogHistory = new BacklogHistory();
  private final ResourceRegistry resources = new ResourceRegistry();
  private final BatchedTimers renewalTimers;
  private final StampedLock stopLock = new StampedLock();
  private boolean stopped;
  private long lastWorkerId;

  /** Creates the connection pool and the caches, which are empty. */
  public ClientContext(
      ClientEnvironment environment, ClientSettings settings, Interceptor interceptor) {
    this.environment = environment;
    this.settings = settings;
    this.interceptor = interceptor;
    Hello hello = ProtocolVersion.createHello(settings.token()).build();
    ConnectionPool pool =
        new ConnectionPool(
            environment.loop(), environment.network(), new ClusterPin(hello), settings.router());
    waits = new WaitSampler(environment.loop(), waitLog);
    router = new ShardRouter(pool, settings.bootstrapAddresses(), waits);
    router.enableWatches();
    queues = new QueueDirectory(environment.loop(), router, settings.requestTimeoutMs());
    featureLevels = new FeatureLevelCache(router);
    renewalTimers = new BatchedTimers(environment.loop());
  }

  public EventLoop getLoop() {
    return environment.loop();
  }

  public long getMonotonicMs() {
    return environment.loop().getMonotonicMs();
  }

  public BacklogHistory getBacklogHistory() {
    return backlogHistory;
  }

  public BatchedTimers getRenewalTimers() {
    return renewalTimers;
  }

  public RandomGenerator getRandom() {
    return environment.random();
  }

  /** Returns the secret of a token. Callable on any thread. */
  public String generateSecret() {
    return TokenSecrets.generateSecret(environment.secretRandom());
  }

  /**
   * Returns consecutive IDs, so that this client's workers are assigned to the same shards. Call it
   * on the loop.
   */
  public long createWorkerId() {
    lastWorkerId = lastWorkerId == 0 ? getRandom().nextLong() : lastWorkerId + 1;
    return lastWorkerId;
  }

  public Executor getHandlerExecutor() {
    return environment.handlerExecutor();
  }

  public Executor getCallbackExecutor() {
    return environment.callbackExecutor();
  }

  /** Runs the application's code, or completes a future that it holds. Call it on the loop. */
  public void executeCallback(Runnable callback) {
    environment.callbackExecutor().execute(callback);
  }

  /** Creates a future for the application, to be completed through {@link #executeCallback}. */
  public <T> CompletableFuture<T> createFuture() {
    return new ClientFuture<>(environment.callbackExecutor());
  }

  public Interceptor getInterceptor() {
    return interceptor;
  }

  public ClientSettings getSettings() {
    return settings;
  }

  public ClientSettings.Tuning getTuning() {
    return settings.tuning();
  }

  public ShardRouter getRouter() {
    return router;
  }

  public FeatureLevelCache getFeatureLevels() {
    return featureLevels;
  }

  public QueueDirectory getQueues() {
    return queues;
  }

  /** Returns the window of the shard that has {@code routeKey}. Unknown shards share one. */
  public SendWindow getSendWindow(long routeKey) {
    ShardLocation shard = router.getTable().findShard(routeKey);
    return sendWindowsByShard.computeIfAbsent(
        shard == null ? -1 : shard.getShardId(),
        unused -> new SendWindow(getLoop(), settings.router(), getTuning().maxSendWindowBytes()));
  }

  public ResourceRegistry getResources() {
    return resources;
  }

  public WaitSampler getWaits() {
    return waits;
  }

  /** Starts to record where work waits, and returns the log. */
  public WaitLog startWaitSampling() {
    tryExecute(() -> waits.startSampling(Wait.Stage.CLIENT_LOOP));
    return waitLog;
  }

  /** Returns whether the calling thread can wait for an operation without a deadlock. */
  public boolean mayBlock() {
    return !isLoopThread() && !environment.callbackExecutor().isCallbackThread();
  }

  public boolean isLoopThread() {
    return environment.isLoopThread().getAsBoolean();
  }

  /**
   * Queues a task that is certain to run on the loop, or returns false if the client has closed.
   */
  public boolean tryExecute(Runnable task) {
    long stamp = stopLock.readLock();
    try {
      if (!stopped) {
        environment.loop().execute(task);
      }
      return !stopped;
    } finally {
      stopLock.unlockRead(stamp);
    }
  }

  /** Returns a context with connections and caches of its own, on these threads. */
  public ClientContext createSibling() {
    return new ClientContext(
        new ClientEnvironment(
            environment.loop(),
            environment.network(),
            environment.random(),
            environment.secretRandom(),
            environment.handlerExecutor(),
            environment.callbackExecutor(),
            environment.isLoopThread(),
            () -> {}),
        settings,
        interceptor);
  }

  /** Refuses further tasks, and releases the threads after the tasks that were accepted. */
  public void stopThreads() {
    long stamp = stopLock.writeLock();
    stopped = true;
    stopLock.unlockWrite(stamp);
    environment.loop().execute(environment.shutdown());
  }

  /** Throws unless {@link #mayBlock}. */
  public void checkMayBlock(String method) {
    if (!mayBlock()) {
      throw new IllegalStateException(
          method
              + " blocks and cannot run on the client's callback or I/O thread; use "
              + method
              + "Async");
    }
  }

  /** Waits for a future, and throws its failure with the caller's stack trace. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof TillerException cause) {
        throw new TillerException(cause.getCode(), cause.getDetail());
      }
      throw exception;
    }
  }
}
