package dev.tiller.client.proxy;

import dev.tiller.client.Delivery;
import dev.tiller.client.IdempotentReceipt;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.TillerClient;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientEnvironment;
import dev.tiller.client.internal.ClientSettings;
import dev.tiller.client.internal.ProxiedTickets;
import dev.tiller.client.internal.ResponseRetention;
import dev.tiller.client.internal.admin.DefaultMessageAdmin;
import dev.tiller.client.internal.assembly.DefaultClient;
import dev.tiller.client.internal.lowlevel.DefaultLowLevelClient;
import dev.tiller.client.proxy.spi.IdempotentMessage;
import dev.tiller.client.proxy.spi.PurgeListener;
import dev.tiller.client.proxy.spi.ResponseBudget;
import dev.tiller.client.proxy.spi.StaleTicketException;
import dev.tiller.client.proxy.spi.TimerSupport;
import dev.tiller.transport.AddressResolver;
import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.LimitedNetwork;
import dev.tiller.transport.Network;
import dev.tiller.transport.netty.NettyTransport;
import dev.tiller.transport.netty.TlsContexts;
import java.security.SecureRandom;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates clients that have different tokens but share one I/O thread. Their handlers also run on
 * that thread, so they must not block. Thread-safe.
 */
public final class ClientGroup implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientGroup.class);

  private final ClientSettings settings;
  private final NettyTransport transport;
  private final Network network;
  private final SecureRandom seeds = new SecureRandom();

  /**
   * Starts the thread of clients that first connect to {@code brokerAddress}, and whose connections
   * share {@code slots}. If {@code resolver} is null, they do their own lookups.
   */
  public ClientGroup(
      String threadName,
      String brokerAddress,
      TlsContexts tls,
      ConnectionSlots slots,
      @Nullable AddressResolver resolver) {
    settings = ClientSettings.createDefault(List.of(brokerAddress));
    transport =
        new NettyTransport(threadName, 1, tls, error -> LOGGER.error("Client task failed", error));
    if (resolver != null) {
      transport.setAddressResolver(resolver);
    }
    network = new LimitedNetwork(transport, slots);
  }

  /** Creates a client with connections of its own. Closing it leaves the thread running. */
  public TillerClient createClient(String token) {
    ClientEnvironment environment =
        new ClientEnvironment(
            transport.getLoops().get(0),
            network,
            new SplittableRandom(seeds.nextLong()),
            Runnable::run,
            transport::isLoopThread,
            () -> {});
    DefaultClient client = new DefaultClient(environment, settings.withToken(token));
    // Each client would otherwise keep the name of every queue that it has used.
    client.disableQueueCache();
    return client;
  }

  /** Estimates the heap that a client of a group keeps between operations, without connections. */
  public static long estimateHeapBytes(TillerClient client) {
    return ((DefaultClient) client).estimateHeapBytes();
  }

  /**
   * Charges {@code budget} for the operations that {@code starter} starts on this thread, and for
   * those that their futures' non-async stages start.
   */
  public static <T> T startWithBudget(ResponseBudget budget, Supplier<T> starter) {
    return ResponseRetention.startWithBudget(budget, starter);
  }

  /**
   * Receives with a client of a group, for a worker that is then listed with {@code host}. With
   * {@code confirmsIsolation}, an isolated delivery counts as an attempt only once it is renewed.
   */
  public static CompletableFuture<List<Delivery>> receiveForHost(
      TillerClient client,
      String host,
      String queue,
      ReceiveOptions options,
      boolean confirmsIsolation,
      TimerSupport timerSupport) {
    return getOperations(client)
        .receiveForHost(host, queue, options, confirmsIsolation, timerSupport);
  }

  /**
   * Opens a producer, or fails with {@code CONFLICT} if its name exists with another epoch than
   * {@code previousEpoch}. A late copy of such an open thus fences no later one.
   */
  public static CompletableFuture<ProducerSession> openProducerIfCurrent(
      TillerClient client, String name, long previousEpoch) {
    return getOperations(client).openProducerIfCurrent(name, previousEpoch);
  }

  /**
   * Closes a session, or fails with {@code CONFLICT} if its message {@code sequence} is stored. No
   * message has the sequence 0. Only a named session needs {@code epoch}.
   */
  public static CompletableFuture<Void> closeSessionUnlessStored(
      TillerClient client, String producerId, long epoch, long sequence) {
    return getOperations(client).closeSessionUnlessStored(producerId, epoch, sequence);
  }

  /**
   * Makes the write that {@code starter} starts on this thread use {@code ticket}, which is empty
   * at first. If that is not valid, the write fails with a {@link StaleTicketException}.
   */
  public static <T> T startWithTicket(String ticket, Supplier<T> starter) {
    return ProxiedTickets.startWithTicket(ticket, starter);
  }

  /**
   * Makes the creation that {@code starter} starts on this thread fail with a {@link
   * StaleTicketException} if it could undo a deletion. It needs feature level 5.
   */
  public static <T> T startFirstCreation(Supplier<T> starter) {
    return ProxiedTickets.startWithTicket(ProxiedTickets.FIRST_CREATION, starter);
  }

  /**
   * Purges from a {@code cursor} that an earlier call has reported, or from the start if that is
   * null.
   */
  public static CompletableFuture<Long> continuePurge(
      TillerClient client,
      String queue,
      OptionalInt queueId,
      @Nullable String cursor,
      PurgeListener listener) {
    return ((DefaultMessageAdmin) client.getAdminClient().getMessageAdmin())
        .continuePurge(queue, queueId, cursor, listener);
  }

  /**
   * Returns a future that fails with the refusal of {@code feature} unless {@code level} is active.
   */
  public static CompletableFuture<Void> requireFeatureLevel(
      TillerClient client, int level, String feature) {
    return ClientCall.start(
        ((DefaultClient) client).getContext(),
        operation -> operation.requireFeatureLevel(level, feature, () -> operation.complete(null)));
  }

  /**
   * Makes idempotent sends without blocking, and returns one receipt for each: of one message, or
   * of up to ten with the same queue and either the same key or, without keys, the same idempotency
   * key. Those that are no duplicates are admitted together and stored in order. A refusal means
   * that this call stored none.
   */
  public static CompletableFuture<List<IdempotentReceipt>> sendIdempotent(
      TillerClient client, List<IdempotentMessage> messages) {
    return sendIdempotent(client, messages, null);
  }

  /**
   * Also fails with {@code QUEUE_NOT_FOUND} if a deleted destination of the same name may have
   * stored an earlier attempt.
   *
   * @param retryAgeMs the time since the caller started its first unanswered attempt, or null
   */
  public static CompletableFuture<List<IdempotentReceipt>> sendIdempotent(
      TillerClient client, List<IdempotentMessage> messages, @Nullable Long retryAgeMs) {
    return ((DefaultClient) client).getIdempotentSender().sendMessages(messages, retryAgeMs);
  }

  private static DefaultLowLevelClient getOperations(TillerClient client) {
    return (DefaultLowLevelClient) client.getLowLevelClient();
  }

  /** Stops the thread, and with it every client. */
  @Override
  public void close() {
    transport.close();
  }
}
