package dev.tiller.client;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/**
 * A producer whose sequences survive restarts. Opening a name fences every earlier producer of it.
 *
 * <pre>{@code
 * NamedProducer producer = client.openProducer("billing-outbox", outbox.readEpoch());
 * outbox.saveEpoch(producer.getEpoch());
 * for (Row row : outbox.readFrom(producer.getInitialSequence())) {
 *   producer.send(row.number(), Message.of("billing", row.key(), row.body()));
 * }
 * }</pre>
 *
 * <p>A producer either supplies all its sequences or none: the first send decides. If it supplies
 * none, its calls of {@code send} have consecutive sequences from {@link #getInitialSequence}. No
 * call takes the sequence of one that failed: it fails with {@link ErrorCode#SESSION_EXPIRED}
 * instead, until the name is opened again.
 */
public interface NamedProducer extends Producer {
  /** Returns the name. */
  String getName();

  /** Returns the {@link ProducerSession#id} of this open, for {@link LowLevelClient#send}. */
  String getId();

  /** Returns the epoch that opening assigned. */
  long getEpoch();

  /** Returns the next sequence at the time of opening. Every lower sequence is stored. */
  long getInitialSequence();

  /**
   * Returns when the sequence before {@link #getInitialSequence} was stored, by its broker's clock,
   * or {@link Instant#EPOCH} if there is none. A record that was created later cannot have been
   * sent by an earlier epoch.
   */
  Instant getPreviousSendTime();

  /**
   * Returns an upper bound on the epoch that stored the sequence before {@link
   * #getInitialSequence}. The epochs between it and {@link #getEpoch}, such as those of opens that
   * timed out, stored nothing.
   */
  long getPreviousSendEpoch();

  /** Returns when this epoch began, by its broker's clock. It relates that clock to another. */
  Instant getOpenTime();

  /** Returns how many attempts a queue at its {@code max_depth} has refused, and so delayed. */
  long getMaxDepthRefusalCount();

  /**
   * Sends a message with the application's sequence. A sequence that is stored already yields a
   * duplicate receipt. One that skips a sequence fails with {@link ErrorCode#SEQUENCE_GAP}, as do
   * the successors of a refused send: send them again from the refused sequence.
   */
  CompletableFuture<SendReceipt> send(long sequence, Message message);
}
