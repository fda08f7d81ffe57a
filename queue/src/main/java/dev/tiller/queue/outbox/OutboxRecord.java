package dev.tiller.queue.outbox;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.DecodedSize;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.queue.rows.OutboxRow;
import dev.tiller.queue.runtime.RowCodec;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.RowKey;
import org.jspecify.annotations.Nullable;

/** What stays in memory of an outbox row until its destination has stored it. */
final class OutboxRecord {
  /** The heap size of a record with its group and their index entries. */
  static final int HEAP_BYTES = 270;

  /** The size of a row apart from its message and its owner's key. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  final long position;
  final long routeKey;

  /** The size of the row once it is decoded. */
  final int rowBytes;

  final OutputGroup group;
  final @Nullable OutboxRecord previousInGroup;
  boolean stored;

  /**
   * Present while the row is uncommitted or the group is prepared. Later transfers read the row.
   */
  @Nullable TransferRecord content;

  OutboxRecord(long position, long routeKey, int messageBytes, OutputGroup group) {
    this.position = position;
    this.routeKey = routeKey;
    rowBytes =
        ROW_OVERHEAD_BYTES + messageBytes + (group.owner == null ? 0 : group.owner.suffix().size());
    this.group = group;
    previousInGroup = group.lastRecord;
  }

  static RowKey getRowKey(KeyRange range, long position) {
    return Tables.createKey(Tables.OUTBOX, range.start(), position);
  }

  /** Returns the size of a message once it is decoded. */
  static int measureMessage(OutgoingMessage message) {
    return message.getSerializedSize() + message.getHeadersCount() * DecodedSize.HEADER_BYTES;
  }

  static ByteString encodeRow(TransferRecord record, OutputGroup group) {
    OutboxRow.Builder header =
        createHeader(group).setRecord(RowCodec.replaceBody(record, ByteString.EMPTY));
    return RowCodec.encodeRow(header.build(), record.getMessage().getBody());
  }

  static ByteString encodePrepareRow(PreparedGroup group) {
    OutboxRow.Builder header = createHeader(group).setPreparedCommit(group.commit);
    return RowCodec.encodeRow(header.build(), ByteString.EMPTY);
  }

  private static OutboxRow.Builder createHeader(OutputGroup group) {
    OutboxRow.Builder header =
        OutboxRow.newBuilder().setGroupPosition(group.position).setAtomicCount(group.atomicCount);
    RowKey owner = group.owner;
    if (owner != null) {
      header.setOwnerTable(owner.table()).setOwnerRouteKey(owner.routeKey());
      header.setOwnerSuffix(owner.suffix());
    }
    return header;
  }

  static TransferRecord parseContent(ByteString value) {
    OutboxRow header = RowCodec.parseHeader(OutboxRow.parser(), value);
    return RowCodec.replaceBody(header.getRecord(), RowCodec.getBody(value));
  }
}
