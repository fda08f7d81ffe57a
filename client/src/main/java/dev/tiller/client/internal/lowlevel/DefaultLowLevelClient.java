package dev.tiller.client.internal.lowlevel;

import com.google.protobuf.ByteString;
import dev.tiller.client.AnonymousSession;
import dev.tiller.client.CommitReceipt;
import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.StateChange;
import dev.tiller.client.TimerChange;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.FeatureLevelCache;
import dev.tiller.client.internal.ProducerIds;
import dev.tiller.client.internal.StagedMessage;
import dev.tiller.client.internal.lease.LeaseReference;
import dev.tiller.client.internal.lease.StagedTimer;
import dev.tiller.client.proxy.spi.TimerSupport;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.packed.ViewValidation;
import dev.tiller.protocol.wire.CloseSession;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.ReadState;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.RequestStamp;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.SendResult;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.SessionOpened;
import dev.tiller.protocol.wire.StateResult;
import dev.tiller.transport.buffer.SharedBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies and checks arguments on the caller's thread, then runs each call as an operation. */
public final class DefaultLowLevelClient implements LowLevelClient {
  private static final int MAX_MESSAGES_PER_RECEIVE = 10_000;
  private static final long MAX_WAIT_MS = TimeUnit.DAYS.toMillis(1);

  private final ClientContext context;
  private final RunSequencer sequencer = new RunSequencer();
  private final DestinationAdmission admission;

  /** Creates the low-level view of a client. */
  public DefaultLowLevelClient(ClientContext context) {
    this.context = context;
    admission = new DestinationAdmission(context);
  }

  public DestinationAdmission getAdmission() {
    return admission;
  }

  /** Opens a producer name, and converts the result on the loop. */
  public <T> CompletableFuture<T> openSession(
      String name, OpenSession.Builder open, Function<SessionOpened, T> converter) {
    return ClientCall.catchRefusal(
        () -> {
          open.setSession(ProducerIds.parseName(name));
          return ClientCall.start(context, operation -> submitOpen(operation, open, converter));
        });
  }

  private <T> void submitOpen(
      ClientCall<T> operation, OpenSession.Builder open, Function<SessionOpened, T> converter) {
    // An open with the same ticket but other arguments is not a repeat.
    long argumentHash = open.getPreviousEpoch() + Long.reverse(open.getResetSequence());
    open.setOpenId(operation.getOrCreateRequestId() + argumentHash);
    operation.callKey(
        open.getSession().getRouteKey(),
        Request.newBuilder().setOpenSession(open),
        operation.afterWrite(
            response -> operation.complete(converter.apply(response.getSessionOpened()))));
  }

  @Override
  public CompletableFuture<ProducerSession> openProducer(String name, long previousEpoch) {
    return openProducerSession(name, OpenSession.newBuilder().setPreviousEpoch(previousEpoch));
  }

  /** See {@link dev.tiller.client.proxy.ClientGroup#openProducerIfCurrent}. */
  public CompletableFuture<ProducerSession> openProducerIfCurrent(String name, long previousEpoch) {
    return openProducerSession(
        name,
        OpenSession.newBuilder().setPreviousEpoch(previousEpoch).setRequiresCurrentEpoch(true));
  }

  @Override
  public CompletableFuture<ProducerSession> resetProducer(String name, long nextSequence) {
    return ClientCall.catchRefusal(
        () -> {
          Errors.throwIfRefused(
              Validation.checkRange("next_sequence", nextSequence, 1, Limits.MAX_SEQUENCE));
          return openProducerSession(name, OpenSession.newBuilder().setResetSequence(nextSequence));
        });
  }

  private CompletableFuture<ProducerSession> openProducerSession(
      String name, OpenSession.Builder open) {
    return openSession(
        name,
        open,
        opened ->
            new ProducerSession(
                ProducerIds.formatNumberedName(opened.getSession()),
                opened.getEpoch(),
                opened.getNextSequence()));
  }

  @Override
  public CompletableFuture<AnonymousSession> openAnonymousSession(@Nullable String queue) {
    return ClientCall.start(
        context,
        operation -> {
          if (queue == null) {
            submitAnonymousOpen(operation, context.getRandom().nextLong(RouteKeys.END_KEY));
          } else {
            int hash = context.getRandom().nextInt();
            operation.resolveQueue(
                queue, queueId -> submitAnonymousOpen(operation, RouteKeys.ofHash(queueId, hash)));
          }
        });
  }

  private void submitAnonymousOpen(ClientCall<AnonymousSession> operation, long homeKey) {
    submitOpen(
        operation,
        OpenSession.newBuilder().setSession(SessionId.newBuilder().setRouteKey(homeKey)),
        opened ->
            new AnonymousSession(
                ProducerIds.formatId(opened.getSession()),
                opened.getEpoch(),
                opened.getNextSequence()));
  }

  @Override
  public CompletableFuture<Void> closeAnonymousSession(String producerId) {
    return closeSessionUnlessStored(producerId, /* epoch= */ 0, /* sequence= */ 0);
  }

  /** Closes a session, or fails with {@code CONFLICT} if its message {@code sequence} is stored. */
  public CompletableFuture<Void> closeSessionUnlessStored(
      String producerId, long epoch, long sequence) {
    return ClientCall.catchRefusal(
        () -> {
          Errors.throwIfRefused(
              Validation.checkRange("unstored_sequence", sequence, 0, Long.MAX_VALUE));
          SessionId session = ProducerIds.parseId(producerId);
          return ClientCall.start(
              context,
              operation ->
                  operation.callKey(
                      session.getRouteKey(),
                      Request.newBuilder()
                          .setCloseSession(
                              CloseSession.newBuilder()
                                  .setSession(session)
                                  .setEpoch(epoch)
                                  .setUnstoredSequence(sequence)),
                      operation.afterWrite(response -> operation.complete(null))));
        });
  }

  @Override
  public CompletableFuture<List<SendReceipt>> send(
      String producerId, long epoch, long firstSequence, List<Message> messages) {
    return ClientCall.catchRefusal(
        () -> {
          Errors.throwIfRefused(Validation.checkRange("epoch", epoch, 0, Long.MAX_VALUE));
          SessionId session = ProducerIds.parseId(producerId);
          List<StagedMessage> staged = messages.stream().map(StagedMessage::copyOf).toList();
          return ClientCall.start(
              context,
              operation ->
                  routeMessages(
                      operation,
                      session.getRouteKey(),
                      staged,
                      routed ->
                          submitSend(
                              operation,
                              producerId,
                              new SendView(routed, session, epoch, firstSequence, 0))));
        });
  }

  @Override
  public CompletableFuture<List<Delivery>> receive(String queue, ReceiveOptions options) {
    return receiveForHost("", queue, options, false, TimerSupport.SUPPORTED);
  }

  /** Receives for a worker at {@code proxiedHost}, or for this process if that is empty. */
  public CompletableFuture<List<Delivery>> receiveForHost(
      String proxiedHost,
      String queue,
      ReceiveOptions options,
      boolean confirmsIsolation,
      TimerSupport timerSupport) {
    return ClientCall.catchRefusal(
        () -> {
          Errors.throwIfRefused(Validation.checkName("queue", queue));
          Errors.throwIfRefused(
              Validation.checkRange(
                  "max_messages", options.maxMessages(), 1, MAX_MESSAGES_PER_RECEIVE));
          Errors.throwIfRefused(
              Validation.checkRange(
                  "max_messages_per_key", options.maxMessagesPerKey(), 1, Limits.MAX_RUN_LENGTH));
          Errors.toCheckedMs("wait_ms", options.waitTime(), MAX_WAIT_MS);
          toLeaseMs(options.leaseDuration());
          return ClientCall.start(
              context,
              operation ->
                  new ReceiveCall(
                          context, operation, queue, options, confirmsIsolation, timerSupport)
                      .startCollecting(proxiedHost));
        });
  }

  @Override
  public CompletableFuture<CommitReceipt> commit(
      String lease,
      int messageCount,
      StateChange stateChange,
      List<Message> outputs,
      List<TimerChange> timers) {
    return ClientCall.catchRefusal(
        () -> {
          LeaseReference reference = LeaseReference.decodeText(lease);
          byte[] newState = stateChange.getNewState();
          SharedBuffer state = newState == null ? null : SharedBuffer.wrap(newState.clone());
          LeaseView handle = LeaseView.copyOf(reference.handle());
          List<MessageView> timerOutputs =
              timers.stream().map(timer -> StagedTimer.copyOf(timer).toOutput(handle)).toList();
          Function<List<MessageView>, CommitView> commitFactory =
              routed ->
                  new CommitView(
                      timerOutputs.isEmpty()
                          ? routed
                          : Stream.concat(routed.stream(), timerOutputs.stream()).toList(),
                      handle,
                      reference.index(),
                      messageCount,
                      stateChange.isChained(),
                      stateChange.isDeletion(),
                      state);
          List<StagedMessage> staged = outputs.stream().map(StagedMessage::copyOf).toList();
          return ClientCall.start(
              context,
              operation -> {
                RunSequencer.Sender sender =
                    sequencer.appendOperation(reference.handle(), reference.index(), operation);
                routeMessages(
                    operation,
                    reference.handle().getRouteKey(),
                    staged,
                    routed -> submitCommit(operation, sender, commitFactory.apply(routed)));
              });
        });
  }

  @Override
  public CompletableFuture<Void> release(String lease) {
    return ClientCall.catchRefusal(() -> sendNack(LeaseReference.decodeText(lease).createReturn()));
  }

  @Override
  public CompletableFuture<Duration> renew(String lease, Duration leaseDuration) {
    return renewLease(lease, leaseDuration, null);
  }

  /** Does {@link #renew}. With a {@code stamp}, the deadline can move backwards. */
  public CompletableFuture<Duration> renewLease(
      String lease, Duration leaseDuration, @Nullable RequestStamp stamp) {
    return ClientCall.catchRefusal(
        () -> {
          Renew.Builder renew =
              Renew.newBuilder()
                  .setLease(LeaseReference.decodeText(lease).handle())
                  .setLeaseMs(toLeaseMs(leaseDuration))
                  .setMayShorten(stamp != null);
          if (stamp != null) {
            renew.setStamp(stamp);
          }
          return ClientCall.start(
              context,
              operation ->
                  admission.admitOperation(
                      operation,
                      renew.getLease().getRouteKey(),
                      List.of(),
                      () -> submitRenew(operation, renew.build())));
        });
  }

  @Override
  public CompletableFuture<Void> nack(String lease, @Nullable Duration delay, String error) {
    return ClientCall.catchRefusal(
        () -> {
          Nack.Builder nack = LeaseReference.decodeText(lease).createNack(error);
          if (delay != null) {
            nack.setDelayMs((int) Errors.toCheckedMs("delay_ms", delay, Integer.MAX_VALUE));
          }
          return sendNack(nack);
        });
  }

  @Override
  public CompletableFuture<Void> defer(String lease, Duration delay) {
    return ClientCall.catchRefusal(
        () -> {
          int delayMs = (int) Errors.toCheckedMs("delay_ms", delay, Integer.MAX_VALUE);
          return sendNack(LeaseReference.decodeText(lease).createDeferral(delayMs));
        });
  }

  @Override
  public CompletableFuture<Void> deadLetter(String lease, String error) {
    return sendFinalNack(lease, error, Nack.Action.DEAD_LETTER);
  }

  @Override
  public CompletableFuture<Void> park(String lease, String error) {
    return sendFinalNack(lease, error, Nack.Action.PARK);
  }

  private CompletableFuture<Void> sendFinalNack(String lease, String error, Nack.Action action) {
    return ClientCall.catchRefusal(
        () -> sendNack(LeaseReference.decodeText(lease).createNack(error).setAction(action)));
  }

  /** Sends any kind of nack. */
  public CompletableFuture<Void> sendNack(Nack.Builder nack) {
    return ClientCall.start(
        context,
        operation -> {
          RunSequencer.Sender sender =
              sequencer.appendOperation(nack.getLease(), nack.getIndex(), operation);
          Runnable send =
              () ->
                  sender.sendRequest(
                      ProtobufRequest.of(Request.newBuilder().setNack(nack)),
                      () -> operation.afterWrite(response -> operation.complete(null)));
          admission.admitOperation(
              operation,
              nack.getLease().getRouteKey(),
              List.of(),
              () ->
                  operation.requireFeatureLevel(
                      FeatureLevelCache.getRequiredLevel(nack),
                      FeatureLevelCache.MESSAGE_FEATURES,
                      send));
        });
  }

  @Override
  public CompletableFuture<Optional<byte[]>> readState(String queue, String key) {
    return ClientCall.catchRefusal(
        () -> {
          ByteString encodedKey = StagedMessage.encodeKey(key);
          return ClientCall.start(
              context,
              operation ->
                  operation.resolveQueue(
                      queue, queueId -> submitRead(operation, queueId, encodedKey)));
        });
  }

  private void routeMessages(
      ClientCall<?> operation,
      long routeKey,
      List<StagedMessage> staged,
      Consumer<List<MessageView>> next) {
    operation.resolveQueues(
        staged.stream().map(StagedMessage::queue).toList(),
        queueIds -> {
          List<MessageView> routed =
              staged.stream()
                  .map(
                      message ->
                          message.toOutgoingMessage(
                              queueIds.applyAsInt(message.queue()), context.getRandom()))
                  .toList();
          admission.admitOperation(operation, routeKey, routed, () -> next.accept(routed));
        });
  }

  private static void submitSend(
      ClientCall<List<SendReceipt>> operation, String producerId, SendView send) {
    Failure refusal = ViewValidation.checkSend(send);
    if (refusal != null) {
      operation.fail(Errors.toException(refusal));
      return;
    }
    operation.requireFeatureLevel(
        FeatureLevelCache.getRequiredLevel(send.messages()),
        FeatureLevelCache.MESSAGE_FEATURES,
        () ->
            operation.callKey(
                send.session().getRouteKey(),
                send,
                operation.afterWrite(
                    response -> onSendResult(operation, producerId, send, response.getSend()))));
  }

  private static void onSendResult(
      ClientCall<List<SendReceipt>> operation,
      String producerId,
      SendView send,
      SendResult result) {
    operation.complete(
        IntStream.range(0, send.messages().size())
            .mapToObj(
                index ->
                    new SendReceipt(
                        producerId,
                        send.epoch(),
                        send.firstSequence() + index,
                        index < result.getDuplicateCount()))
            .toList());
  }

  private static void submitCommit(
      ClientCall<CommitReceipt> operation, RunSequencer.Sender sender, CommitView commit) {
    Failure refusal = ViewValidation.checkCommit(commit);
    if (refusal != null) {
      operation.fail(Errors.toException(refusal));
      return;
    }
    Consumer<Response> onCommitted =
        response -> operation.complete(new CommitReceipt(response.getCommit().getDuplicate()));
    operation.requireFeatureLevel(
        FeatureLevelCache.getRequiredLevel(commit.outputs()),
        FeatureLevelCache.MESSAGE_FEATURES,
        () -> sender.sendRequest(commit, () -> operation.afterLeaseWrite(onCommitted)));
  }

  private static void submitRenew(ClientCall<Duration> operation, Renew renew) {
    operation.callKey(
        renew.getLease().getRouteKey(),
        Request.newBuilder().setRenew(renew),
        operation.afterLeaseWrite(
            response ->
                operation.complete(Duration.ofMillis(response.getRenew().getRemainingMs()))));
  }

  private static void submitRead(
      ClientCall<Optional<byte[]>> operation, int queueId, ByteString key) {
    long routeKey = RouteKeys.ofKey(queueId, key);
    operation.callKey(
        routeKey,
        Request.newBuilder().setReadState(ReadState.newBuilder().setRouteKey(routeKey).setKey(key)),
        operation.afterRead(response -> operation.complete(toState(response.getState()))));
  }

  private static Optional<byte[]> toState(StateResult result) {
    return result.hasState() ? Optional.of(result.getState().toByteArray()) : Optional.empty();
  }

  private static int toLeaseMs(Duration leaseDuration) {
    long leaseMs = TimeUnit.MILLISECONDS.convert(leaseDuration);
    Errors.throwIfRefused(Validation.checkLeaseMs(leaseMs));
    return (int) leaseMs;
  }
}
