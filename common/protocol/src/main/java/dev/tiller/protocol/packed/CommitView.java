package dev.tiller.protocol.packed;

import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledges messages {@code [firstIndex, firstIndex + messageCount)} of a run.
 *
 * @param chainedState the state change includes those of the run's earlier commits. If there were
 *     any and this is false, the rest of the run is revoked without counting an attempt, and the
 *     answer is {@code LEASE_EXPIRED}.
 * @param state the key's new state, or null to keep or delete it
 */
public record CommitView(
    List<MessageView> outputs,
    LeaseView lease,
    int firstIndex,
    int messageCount,
    boolean chainedState,
    boolean deletesState,
    @Nullable SharedBuffer state)
    implements RequestBody {
  private static final int FIXED_BYTES = 3 * Integer.BYTES + 2;

  static CommitView readFrom(BufferReader reader) {
    CommitView commit =
        new CommitView(
            MessageView.readList(reader),
            LeaseView.readFrom(reader),
            reader.readInt(),
            reader.readInt(),
            Fields.readBoolean(reader),
            Fields.readBoolean(reader),
            Fields.readOptionalSlice(reader));
    if (commit.deletesState && commit.state != null) {
      throw new MalformedBufferException("a commit both sets and deletes its state");
    }
    return commit;
  }

  public CommitView withOutputs(List<MessageView> newOutputs) {
    return new CommitView(
        newOutputs, lease, firstIndex, messageCount, chainedState, deletesState, state);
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
    return MessageView.measureList(outputs) + lease.getSizeBytes() + FIXED_BYTES + getStateBytes();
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
  }
}
