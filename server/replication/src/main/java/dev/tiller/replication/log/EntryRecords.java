package dev.tiller.replication.log;

import static com.google.protobuf.CodedOutputStream.computeInt64Size;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.tiller.raft.Entry;
import dev.tiller.replication.format.StoredEntry;
import dev.tiller.replication.format.WalRecord;
import dev.tiller.replication.rows.PayloadLocation;
import dev.tiller.storage.wal.WalAppender;
import dev.tiller.transport.buffer.SharedBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Converts between entries and WAL records. */
public final class EntryRecords {
  /** Seven numbers and two lengths, each with a tag. */
  private static final int MAX_HEADER_BYTES = 9 * 11;

  private EntryRecords() {}

  /** Returns the appended or relocated entry of {@code record}. Its payload needs no release. */
  public static Entry getEntry(WalRecord record) {
    StoredEntry stored = getStoredEntry(record);
    Entry entry = new Entry(stored.getIndex(), stored.getTerm(), stored.getPreviousTerm());
    return switch (stored.getBodyCase()) {
      case PAYLOAD ->
          entry.withPayload(SharedBuffer.copyOf(stored.getPayload()), stored.getRequiredIndex());
      case MEMBERSHIP -> entry.withMembership(stored.getMembership());
      case BARRIER -> entry.withBarrier(stored.getBarrier());
      case BODY_NOT_SET -> entry;
    };
  }

  /** Returns the offset of the entry's payload in {@code encoded}, from which it was parsed. */
  public static int findPayloadOffset(WalRecord record, ByteString encoded) {
    ByteString payload = getStoredEntry(record).getPayload();
    return encoded.endsWith(payload)
        ? encoded.size() - payload.size()
        : PayloadLocation.UNKNOWN_OFFSET;
  }

  private static StoredEntry getStoredEntry(WalRecord record) {
    return record.hasRelocatedEntry() ? record.getRelocatedEntry() : record.getEntry();
  }

  /**
   * Appends a {@link WalRecord} whose field {@code entryField} holds {@code entry}, and returns its
   * location. The entry's body comes last, so that the WAL copies it from its own buffer.
   */
  static PayloadLocation appendRecord(
      WalAppender appender,
      int shardId,
      long generation,
      long appliedIndex,
      int entryField,
      Entry entry) {
    ByteBuffer body =
        switch (entry.kind()) {
          case NO_OP, PAYLOAD -> entry.payload().asByteBuffer(0, entry.payload().getLength());
          case MEMBERSHIP -> ByteBuffer.wrap(entry.membership().toByteArray());
          case BARRIER -> ByteBuffer.wrap(entry.barrier().toByteArray());
        };
    int bodyField =
        switch (entry.kind()) {
          case NO_OP, PAYLOAD -> StoredEntry.PAYLOAD_FIELD_NUMBER;
          case MEMBERSHIP -> StoredEntry.MEMBERSHIP_FIELD_NUMBER;
          case BARRIER -> StoredEntry.BARRIER_FIELD_NUMBER;
        };
    boolean hasRequiredIndex = entry.requiredIndex() > 0;
    boolean hasBody = entry.kind() != Entry.Kind.NO_OP;
    int entryBytes =
        computeInt64Size(StoredEntry.INDEX_FIELD_NUMBER, entry.index())
            + computeInt64Size(StoredEntry.TERM_FIELD_NUMBER, entry.term())
            + computeInt64Size(StoredEntry.PREVIOUS_TERM_FIELD_NUMBER, entry.previousTerm())
            + (hasRequiredIndex
                ? computeInt64Size(StoredEntry.REQUIRED_INDEX_FIELD_NUMBER, entry.requiredIndex())
                : 0)
            + (hasBody ? computeInt64Size(bodyField, body.remaining()) + body.remaining() : 0);
    byte[] header = new byte[MAX_HEADER_BYTES];
    CodedOutputStream output = CodedOutputStream.newInstance(header);
    try {
      output.writeInt32(WalRecord.SHARD_ID_FIELD_NUMBER, shardId);
      output.writeInt64(WalRecord.GENERATION_FIELD_NUMBER, generation);
      output.writeInt64(WalRecord.APPLIED_INDEX_FIELD_NUMBER, appliedIndex);
      output.writeTag(entryField, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(entryBytes);
      output.writeInt64(StoredEntry.INDEX_FIELD_NUMBER, entry.index());
      output.writeInt64(StoredEntry.TERM_FIELD_NUMBER, entry.term());
      output.writeInt64(StoredEntry.PREVIOUS_TERM_FIELD_NUMBER, entry.previousTerm());
      if (hasRequiredIndex) {
        output.writeInt64(StoredEntry.REQUIRED_INDEX_FIELD_NUMBER, entry.requiredIndex());
      }
      if (hasBody) {
        output.writeTag(bodyField, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        output.writeUInt32NoTag(body.remaining());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    int headerBytes = output.getTotalBytesWritten();
    return new PayloadLocation(
        appender.append(ByteBuffer.wrap(header, 0, headerBytes), body), headerBytes);
  }
}
