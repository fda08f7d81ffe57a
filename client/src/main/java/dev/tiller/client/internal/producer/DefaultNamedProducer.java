package dev.tiller.client.internal.producer;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.SendReceipt;
import dev.tiller.client.TillerException;
import dev.tiller.client.internal.ClientCall;
import dev.tiller.client.internal.ClientContext;
import dev.tiller.client.internal.Errors;
import dev.tiller.client.internal.ProducerIds;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.SessionOpened;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** A producer with one session, whose home shard forwards messages for other shards. */
public final class DefaultNamedProducer extends AbstractProducer implements NamedProducer {
  private enum SequenceSource {
    UNDECIDED,
    SESSION,
    APPLICATION
  }

  private final SessionOpened opened;
  private final SendSession session;
  private final AtomicReference<SequenceSource> sequenceSource =
      new AtomicReference<>(SequenceSource.UNDECIDED);

  /** Creates the producer of a name that was just opened. */
  public DefaultNamedProducer(ClientContext context, SendBuffer buffer, SessionOpened opened) {
    super(context, buffer, true);
    this.opened = opened;
    session = new SendSession(context, tracker, opened);
  }

  @Override
  public String getName() {
    return opened.getSession().getName();
  }

  @Override
  public String getId() {
    return ProducerIds.formatNumberedName(opened.getSession());
  }

  @Override
  public long getEpoch() {
    return opened.getEpoch();
  }

  @Override
  public long getInitialSequence() {
    return opened.getNextSequence();
  }

  @Override
  public Instant getPreviousSendTime() {
    return Instant.ofEpochMilli(opened.getLastSentAtMs());
  }

  @Override
  public long getPreviousSendEpoch() {
    return opened.getLastSendEpoch() != 0 ? opened.getLastSendEpoch() : opened.getEpoch() - 1;
  }

  @Override
  public Instant getOpenTime() {
    return Instant.ofEpochMilli(opened.getOpenedAtMs());
  }

  @Override
  public long getMaxDepthRefusalCount() {
    return tracker.getMaxDepthRefusalCount();
  }

  @Override
  public CompletableFuture<SendReceipt> send(Message message) {
    return ClientCall.catchRefusal(
        () -> {
          checkSequenceSource(SequenceSource.SESSION);
          return submitSend(message, PendingSend.NO_SEQUENCE);
        });
  }

  @Override
  public CompletableFuture<SendReceipt> send(long sequence, Message message) {
    return ClientCall.catchRefusal(
        () -> {
          Errors.throwIfRefused(
              Validation.checkRange("sequence", sequence, 1, Limits.MAX_SEQUENCE));
          checkSequenceSource(SequenceSource.APPLICATION);
          return submitSend(message, sequence);
        });
  }

  @Override
  SendSession selectSession(PendingSend send) {
    return session;
  }

  @Override
  Collection<SendSession> getSessions() {
    return List.of(session);
  }

  @Override
  String getRoutingGroup(PendingSend send) {
    return getName();
  }

  /** Mixing the two could give one sequence to two messages, and drop one as a duplicate. */
  private void checkSequenceSource(SequenceSource source) {
    SequenceSource previous = sequenceSource.compareAndExchange(SequenceSource.UNDECIDED, source);
    if (previous != SequenceSource.UNDECIDED && previous != source) {
      TillerException refusal =
          new TillerException(
              ErrorCode.INVALID_REQUEST,
              "producer \"" + getName() + "\" must supply the sequence of every send or of none");
      if (previous == SequenceSource.SESSION) {
        recordFailedCall(PendingSend.NO_SEQUENCE, refusal);
      }
      throw refusal;
    }
  }
}
