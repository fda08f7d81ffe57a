package dev.tiller.client.internal.assembly;

import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.Interceptor;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.WorkerBuilder;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.ClientEnvironment;
import dev.tiller.client.internal.ClientSettings;
import dev.tiller.client.internal.ClosingResource;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.admin.DefaultAdminClient;
import dev.tiller.client.internal.lowlevel.DefaultLowLevelClient;
import dev.tiller.client.internal.producer.AbstractProducer;
import dev.tiller.client.internal.producer.AnonymousProducer;
import dev.tiller.client.internal.producer.DefaultNamedProducer;
import dev.tiller.client.internal.producer.IdempotentSender;
import dev.tiller.client.internal.producer.SendBuffer;
import dev.tiller.client.internal.worker.DefaultWorkerBuilder;
import dev.tiller.client.internal.worker.HandlerIsolation;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.waits.WaitLog;
import dev.tiller.protocol.wire.OpenSession;
import java.time.Instant;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Wires the parts of a client together. It is deterministic given its environment. */
public final class DefaultClient extends ClosingResource implements TillerClient {
  /** The mean time between checks for new brokers, in connect timeouts: 30 s by default. */
  private static final int REFRESH_INTERVAL_FACTOR = 6;

  private static final int FIXED_HEAP_BYTES = 16 << 10;

  private final SendBuffer sendBuffer;
  private final DefaultLowLevelClient lowLevelClient;
  private final IdempotentSender idempotentSender;
  private final AdminClient adminClient;
  private final HandlerIsolation handlerIsolation;
  private boolean closing;

  /** Creates a client and starts to connect. */
  public DefaultClient(ClientEnvironment environment, ClientSettings settings) {
    this(environment, settings, Interceptor.NONE);
  }

  /** Creates a client whose messages pass through {@code interceptor}. */
  public DefaultClient(
      ClientEnvironment environment, ClientSettings settings, Interceptor interceptor) {
    this(new ClientContext(environment, settings, interceptor));
  }

  private DefaultClient(ClientContext context) {
    super(context);
    sendBuffer = new SendBuffer(context);
    lowLevelClient = new DefaultLowLevelClient(context);
    idempotentSender = new IdempotentSender(context, sendBuffer, lowLevelClient.getAdmission());
    handlerIsolation = new HandlerIsolation(context.getLoop());
    adminClient = new DefaultAdminClient(context);
    context.getLoop().execute(this::refreshBrokers);
  }

  public ClientContext getContext() {
    return context;
  }

  /** Creates a client that shares only its threads with this one. Close it before this one. */
  public TillerClient createSibling() {
    return new DefaultClient(context.createSibling());
  }

  /** Returns the time of the client's wall clock, which may be simulated. */
  public long getWallClockMs() {
    return context.getLoop().getWallClockMs();
  }

  /** Starts to record where this client's work waits, and returns the log. Call it at most once. */
  public WaitLog startWaitSampling() {
    return context.startWaitSampling();
  }

  @Override
  public Producer openProducer() {
    return registerProducer(new AnonymousProducer(context, sendBuffer));
  }

  @Override
  public CompletableFuture<IdempotentReceipt> sendIdempotent(
      Message message, String idempotencyKey, @Nullable Instant createdAt) {
    return idempotentSender.sendMessage(message, idempotencyKey, createdAt);
  }

  public IdempotentSender getIdempotentSender() {
    return idempotentSender;
  }

  @Override
  public CompletableFuture<Void> resolveQueue(String queue) {
    return ClientCall.catchRefusal(
        () -> {
          Errors.throwIfRefused(Validation.checkName("queue", queue));
          return ClientCall.start(
              context,
              operation -> operation.resolveQueue(queue, queueId -> operation.complete(null)));
        });
  }

  private Producer registerProducer(AbstractProducer producer) {
    context.tryExecute(producer::register);
    return producer;
  }

  @Override
  public NamedProducer openProducer(String name, long previousEpoch) {
    context.checkMayBlock("openProducer");
    return ClientContext.awaitResult(openProducerAsync(name, previousEpoch));
  }

  @Override
  public CompletableFuture<NamedProducer> openProducerAsync(String name, long previousEpoch) {
    return lowLevelClient.openSession(
        name,
        OpenSession.newBuilder().setPreviousEpoch(previousEpoch),
        opened -> {
          DefaultNamedProducer producer = new DefaultNamedProducer(context, sendBuffer, opened);
          producer.register();
          return producer;
        });
  }

  @Override
  public WorkerBuilder newWorker(Collection<String> queues) {
    return new DefaultWorkerBuilder(context, handlerIsolation, queues);
  }

  @Override
  public LowLevelClient getLowLevelClient() {
    return lowLevelClient;
  }

  @Override
  public AdminClient getAdminClient() {
    return adminClient;
  }

  @Override
  public void startClosing() {
    if (!closing) {
      closing = true;
      context.getResources().closeAll(() -> context.getLoop().execute(this::closeConnections));
    }
  }

  @Override
  public void abortWork() {
    context.getResources().abortAll();
  }

  /**
   * Estimates the heap that the client keeps between operations, without connections and queue IDs.
   */
  public long estimateHeapBytes() {
    return FIXED_HEAP_BYTES + context.getRouter().getTable().estimateHeapBytes();
  }

  /** Stops caching queue IDs, which only producers and workers reuse. */
  public void disableQueueCache() {
    context.getQueues().disableCache();
  }

  /** Without it, an idle client would be cut off once every broker that it knows is replaced. */
  private void refreshBrokers() {
    if (!closing) {
      context.getRouter().refreshBrokers();
      long meanMs =
          (long) REFRESH_INTERVAL_FACTOR * context.getSettings().router().connectTimeoutMs();
      context
          .getLoop()
          .schedule(meanMs / 2 + context.getRandom().nextLong(meanMs), this::refreshBrokers);
    }
  }

  private void closeConnections() {
    context.getRouter().getPool().close();
    context.stopThreads();
    markClosed();
  }
}
