package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledges messages {@code [firstIndex, firstIndex + messageCount)} of a run.
 *
 * @param chainedState the state change includes those of the run's earlier commits. If there were
 *     any and this is false, the rest of the run is revoked without counting an attempt, and the
 *     answer is {@code LEASE_EXPIRED}.
 * @param state the key's new state, or null to keep or delete it
 * @param queueNames empty, or for each output a size (u16) and the name of its queue. The receiving
 *     broker then sets the queue ID in the route key of each output whose name is not empty. It
 *     needs feature level 4.
 */
public record CommitView(
    List<MessageView> outputs,
    LeaseView lease,
    int firstIndex,
    int messageCount,
    boolean chainedState,
    boolean deletesState,
    @Nullable SharedBuffer state,
    SharedBuffer queueNames)
    implements RequestBody {
  private static final int FIXED_BYTES = 3 * Integer.BYTES + 2;

  /** Creates a commit whose outputs all have their queue IDs. */
  public CommitView(
      List<MessageView> outputs,
      LeaseView lease,
      int firstIndex,
      int messageCount,
      boolean chainedState,
      boolean deletesState,
      @Nullable SharedBuffer state) {
    this(
        outputs,
        lease,
        firstIndex,
        messageCount,
        chainedState,
        deletesState,
        state,
        SharedBuffer.EMPTY);
  }

  static CommitView readFrom(BufferReader reader) {
    CommitView commit =
        new CommitView(
            MessageView.readList(reader),
            LeaseView.readFrom(reader),
            reader.readInt(),
            reader.readInt(),
            Fields.readBoolean(reader),
            Fields.readBoolean(reader),
            Fields.readOptionalSlice(reader),
            reader.hasRemaining()
                ? reader.readSlice(reader.getRemainingBytes())
                : SharedBuffer.EMPTY);
    if (commit.hasQueueNames()) {
      QueueNames.checkNames(commit.queueNames, commit.outputs.size());
    }
    if (commit.deletesState && commit.state != null) {
      throw new MalformedBufferException("a commit both sets and deletes its state");
    }
    return commit;
  }

  /** Returns a copy with other outputs, which have their queue IDs. */
  public CommitView withOutputs(List<MessageView> newOutputs) {
    return new CommitView(
        newOutputs, lease, firstIndex, messageCount, chainedState, deletesState, state);
  }

  /** Returns a copy with one of {@code names} for each output. */
  public CommitView withQueueNames(List<String> names) {
    return new CommitView(
        outputs,
        lease,
        firstIndex,
        messageCount,
        chainedState,
        deletesState,
        state,
        QueueNames.encodeNames(names));
  }

  public boolean hasQueueNames() {
    return queueNames.getLength() > 0;
  }

  /** Returns a copy in which the IDs from {@code idFinder} have replaced the queue names. */
  public CommitView resolveQueueNames(ToIntFunction<String> idFinder) {
    return withOutputs(QueueNames.resolveNames(queueNames, outputs, idFinder));
  }

  public boolean changesState() {
    return state != null || deletesState;
  }

  public int getStateBytes() {
    return state == null ? 0 : state.getLength();
  }

  @Override
  public RequestType getType() {
    return RequestType.COMMIT;
  }

  @Override
  public long getSizeBytes() {
    return MessageView.measureList(outputs)
        + lease.getSizeBytes()
        + FIXED_BYTES
        + getStateBytes()
        + queueNames.getLength();
  }

  @Override
  public void writeTo(BufferWriter writer) {
    MessageView.writeList(writer, outputs);
    lease.writeTo(writer);
    writer.writeInt(firstIndex);
    writer.writeInt(messageCount);
    Fields.writeBoolean(writer, chainedState);
    Fields.writeBoolean(writer, deletesState);
    Fields.writeOptionalSlice(writer, state);
    if (hasQueueNames()) {
      writer.writeBytes(queueNames);
    }
  }
}
