package dev.tiller.queue.outbox;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.DecodedSize;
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

  final long position;
  final long routeKey;

  /** The size of the row once it is decoded. */
  final int rowBytes;

  final OutputGroup group;
  final @Nullable OutboxRecord previousInGroup;
  boolean stored;

  /** Present only until the row is committed. A transfer after that moment reads the row. */
  @Nullable TransferRecord content;

  OutboxRecord(TransferRecord record, int rowBytes, OutputGroup group) {
    position = record.getPosition();
    routeKey = record.getMessage().getRouteKey();
    this.rowBytes = rowBytes + record.getMessage().getHeadersCount() * DecodedSize.HEADER_BYTES;
    this.group = group;
    previousInGroup = group.lastRecord;
  }

  static RowKey getRowKey(KeyRange range, long position) {
    return Tables.createKey(Tables.OUTBOX, range.start(), position);
  }

  static ByteString encodeRow(TransferRecord record, OutputGroup group) {
    OutboxRow.Builder header =
        OutboxRow.newBuilder()
            .setRecord(RowCodec.replaceBody(record, ByteString.EMPTY))
            .setGroupPosition(group.position)
            .setAtomicCount(group.atomicCount);
    RowKey owner = group.owner;
    if (owner != null) {
      header.setOwnerTable(owner.table()).setOwnerRouteKey(owner.routeKey());
      header.setOwnerSuffix(owner.suffix());
    }
    return RowCodec.encodeRow(header.build(), record.getMessage().getBody());
  }

  static TransferRecord parseContent(ByteString value) {
    OutboxRow header = RowCodec.parseHeader(OutboxRow.parser(), value);
    return RowCodec.replaceBody(header.getRecord(), RowCodec.getBody(value));
  }
}
