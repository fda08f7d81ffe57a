package dev.tiller.queue.migration;

import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.enqueue.DeadLetterMessages;
import dev.tiller.queue.enqueue.KeyPins;
import dev.tiller.queue.enqueue.MessageWriter;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.ShardRuntime;
import java.util.List;

/**
 * Moves the outbox records whose route keys no shard can have to the system's dead-letter queue.
 * Redrives of earlier versions could write them. Each copy takes a new outbox position, because the
 * destination's watermark may have passed the old one.
 */
final class UnroutableRecordMover {
  private final ShardRuntime runtime;
  private final MessageWriter writer;
  private final Outbox outbox;

  UnroutableRecordMover(ShardRuntime runtime, MessageWriter writer, Outbox outbox) {
    this.runtime = runtime;
    this.writer = writer;
    this.outbox = outbox;
  }

  /** Moves the records in order, one per batch. */
  void moveRecords() {
    outbox.readUnroutableRecord(this::moveRecord);
  }

  private void moveRecord(TransferRecord record) {
    OutgoingMessage copy = DeadLetterMessages.createForInvalidQueue(record.getMessage());
    DependentTask operation = new DependentTask(runtime.batchGate);
    KeyPins pins = writer.pinKeysOfCopies(List.of(copy), operation);
    operation.start(
        () -> {
          writer.storeCopy(copy);
          writer.forwardMessages(null);
          pins.releaseKeys();
          outbox.removeUnroutableRecord();
          runtime.store.afterCommit(this::moveRecords);
        });
  }
}
