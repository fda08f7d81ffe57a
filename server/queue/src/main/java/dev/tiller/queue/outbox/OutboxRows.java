package dev.tiller.queue.outbox;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.rows.LegacyOutboxRow;
import dev.tiller.queue.runtime.DependentTask;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.RowKey;
import dev.tiller.shard.RowStore;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the outbox table. A value has its kind (u8), its group's position and atomic
 * count (varints), the owner's table (u8, 0 for none), route key (i64) and suffix (varint size),
 * and then a record's content or a {@link PreparedCommit}.
 */
public final class OutboxRows {
  /** The first byte of a row of data format 1, which belongs to the size of its header. */
  private static final int LEGACY_KIND = 0;

  private static final int RECORD_KIND = 1;
  private static final int PREPARE_KIND = 2;

  /** A decoded value, whose {@code content} is on the heap. */
  public record Value(
      boolean isPrepare,
      long groupPosition,
      int atomicCount,
      @Nullable RowKey owner,
      SharedBuffer content) {
    /** Returns the route key of the record, or of the prepared commit's outputs. */
    public long readRouteKey() {
      BufferReader reader = new BufferReader().reset(content);
      return isPrepare
          ? PreparedCommit.readFrom(reader).outputRouteKey()
          : MessageView.readFrom(reader).routeKey();
    }
  }

  private final RowStore store;
  private final long startKey;

  OutboxRows(RowStore store, long startKey) {
    this.store = store;
    this.startKey = startKey;
  }

  RowKey getRowKey(long position) {
    return Tables.createKey(Tables.OUTBOX, startKey, position);
  }

  /** Returns the log position of the row. */
  long insertRecord(long position, OutputGroup group, RecordView view) {
    RecordView.writeContent(
        beginValue(RECORD_KIND, position, group), view.message(), view.extras());
    return store.endInsert();
  }

  void insertPrepare(PreparedGroup group) {
    group.commit.writeTo(beginValue(PREPARE_KIND, group.position, group));
    store.endInsert();
  }

  /** Not an insert, whose deletion would leave no tombstone for a checkpointed prepare. */
  void putFallback(OutboxRecord record, SharedBuffer content) {
    beginValue(RECORD_KIND, record.position, record.group).writeBytes(content);
    record.logPosition = store.endPut();
  }

  void deleteRow(long position) {
    store.beginRow(Tables.OUTBOX, startKey).writeLong(position);
    store.endDelete();
  }

  /**
   * Returns an array that has the contents of {@code records} when {@code operation} runs. They are
   * valid until anything is written. One is null if its row has been deleted meanwhile.
   */
  SharedBuffer[] readContents(List<OutboxRecord> records, DependentTask operation) {
    SharedBuffer[] contents = new SharedBuffer[records.size()];
    boolean needsRead = false;
    for (int index = 0; index < contents.length; index++) {
      SharedBuffer content = findContent(records.get(index));
      if (content == null) {
        needsRead = true;
      } else {
        contents[index] = content;
      }
    }
    for (int index = 0; needsRead && index < contents.length; index++) {
      SharedBuffer content = contents[index];
      if (content == null) {
        readContent(records.get(index), contents, index, operation);
      } else {
        contents[index] = SharedBuffer.wrap(content.copyToArray(0, content.getLength()));
      }
    }
    return contents;
  }

  /** Reads a record whose row has committed. */
  void readRecord(OutboxRecord record, Consumer<TransferRecord> callback) {
    store.get(
        getRowKey(record.position),
        value -> {
          SharedBuffer content = parseValue(requireNonNull(value)).content();
          callback.accept(RecordView.readContent(new BufferReader().reset(content)));
        });
  }

  public static Value parseValue(ByteString value) {
    if (value.byteAt(0) == LEGACY_KIND) {
      return parseLegacyValue(value);
    }
    BufferReader reader = new BufferReader().reset(SharedBuffer.copyOf(value));
    return new Value(
        reader.readUnsignedByte() == PREPARE_KIND,
        reader.readVarlong(),
        reader.readVarint(),
        readOwner(reader),
        reader.readSlice(reader.getRemainingBytes()));
  }

  private BufferWriter beginValue(int kind, long position, OutputGroup group) {
    BufferWriter writer = store.beginRow(Tables.OUTBOX, startKey);
    writer.writeLong(position);
    store.beginValue();
    writer.writeByte(kind);
    writer.writeVarlong(group.position);
    writer.writeVarint(group.atomicCount);
    RowKey owner = group.owner;
    writer.writeByte(owner == null ? 0 : owner.table());
    if (owner != null) {
      writer.writeLong(owner.routeKey());
      writer.writeVarint(owner.suffix().size());
      writer.writeBytes(owner.suffix());
    }
    return writer;
  }

  private @Nullable SharedBuffer findContent(OutboxRecord record) {
    if (record.group.state == OutputGroup.State.PREPARED) {
      return ((PreparedGroup) record.group).getContent(record);
    }
    SharedBuffer value =
        record.logPosition == RowStore.NO_POSITION ? null : store.readValue(record.logPosition);
    return value == null
        ? null
        : value.slice(value.getLength() - record.contentBytes, record.contentBytes);
  }

  private void readContent(
      OutboxRecord record, SharedBuffer[] contents, int index, DependentTask operation) {
    operation.addDependency();
    store.get(
        getRowKey(record.position),
        value -> {
          if (value != null) {
            contents[index] = parseValue(value).content();
          }
          operation.resolveDependency();
        });
  }

  private static @Nullable RowKey readOwner(BufferReader reader) {
    int table = reader.readUnsignedByte();
    return table == 0
        ? null
        : new RowKey(table, reader.readLong(), reader.readByteString(reader.readVarint()));
  }

  private static Value parseLegacyValue(ByteString value) {
    LegacyOutboxRow row = RowCodec.parseHeader(LegacyOutboxRow.parser(), value);
    TransferRecord record = RowCodec.replaceBody(row.getRecord(), RowCodec.getBody(value));
    BufferWriter writer = new BufferWriter();
    RecordView.writeContent(
        writer, MessageView.copyOf(record.getMessage()), RecordView.selectExtras(record));
    byte[] content = writer.getBuffer().copyToArray(0, writer.getPosition());
    writer.discard();
    RowKey owner =
        row.getOwnerTable() == 0
            ? null
            : new RowKey(row.getOwnerTable(), row.getOwnerRouteKey(), row.getOwnerSuffix());
    return new Value(
        false, row.getGroupPosition(), row.getAtomicCount(), owner, SharedBuffer.wrap(content));
  }
}
