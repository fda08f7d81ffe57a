package dev.tiller.queue.ordering;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.LeaseRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.transport.buffer.BufferWriter;
import java.nio.charset.StandardCharsets;

/**
 * Writes the rows that every message changes in the wire format of Protocol Buffers, without
 * building their objects. The generated classes parse them.
 */
final class RowEncoder {
  private static final int WIRE_TYPE_BITS = 3;

  /** An embedded message's size is not known in advance, so its varint is padded to this length. */
  private static final int SIZE_BYTES = 3;

  private RowEncoder() {}

  static void writeKeyRow(BufferWriter writer, KeyEntry entry) {
    writeUnsigned(writer, KeyRow.HEAD_SEQUENCE_FIELD_NUMBER, entry.headSequence);
    writeUnsigned(writer, KeyRow.MESSAGE_COUNT_FIELD_NUMBER, entry.messageCount);
    writeFlag(writer, KeyRow.UNKEYED_FIELD_NUMBER, entry.unkeyed);
    writeUnsigned(writer, KeyRow.MAX_MESSAGE_BYTES_FIELD_NUMBER, entry.maxMessageBytes);
    writeUnsigned(writer, KeyRow.HEAD_STORED_AT_MS_FIELD_NUMBER, entry.headStoredAtMs);
    if (entry.lease != null) {
      writeTag(writer, KeyRow.LEASE_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      int sizeOffset = writer.reserveBytes(SIZE_BYTES);
      writeLeaseRow(writer, entry.lease);
      int sizeBytes = writer.getPosition() - sizeOffset - SIZE_BYTES;
      writer.setByte(sizeOffset, sizeBytes | 0x80);
      writer.setByte(sizeOffset + 1, (sizeBytes >>> 7) | 0x80);
      writer.setByte(sizeOffset + 2, sizeBytes >>> 14);
    }
    writeUnsigned(writer, KeyRow.FAILED_ATTEMPTS_FIELD_NUMBER, entry.failedAttempts);
    writeText(writer, KeyRow.LAST_ERROR_FIELD_NUMBER, entry.lastError);
    writeUnsigned(writer, KeyRow.RETRY_AT_MS_FIELD_NUMBER, entry.retryAtMs);
    writeFlag(writer, KeyRow.PARKED_FIELD_NUMBER, entry.parked);
    writeFlag(writer, KeyRow.HAS_BODY_ROWS_FIELD_NUMBER, entry.hasBodyRows);
    writeFlag(writer, KeyRow.HAS_STUCK_KEY_ROW_FIELD_NUMBER, entry.hasStuckKeyRow);
    writeFlag(writer, KeyRow.AWAITING_OPERATOR_FIELD_NUMBER, entry.awaitingOperator);
  }

  static void writeQueueRow(BufferWriter writer, QueueRow.Builder row) {
    writeSigned(writer, QueueRow.MESSAGE_COUNT_FIELD_NUMBER, row.getMessageCount());
    writeSigned(writer, QueueRow.LEASED_COUNT_FIELD_NUMBER, row.getLeasedCount());
    writeSigned(writer, QueueRow.LEGACY_DELAYED_COUNT_FIELD_NUMBER, row.getLegacyDelayedCount());
    writeSigned(writer, QueueRow.PARKED_KEY_COUNT_FIELD_NUMBER, row.getParkedKeyCount());
    writeUnsigned(writer, QueueRow.STORED_TOTAL_FIELD_NUMBER, row.getStoredTotal());
    writeUnsigned(writer, QueueRow.COMMITTED_TOTAL_FIELD_NUMBER, row.getCommittedTotal());
    writeUnsigned(writer, QueueRow.FAILED_ATTEMPT_TOTAL_FIELD_NUMBER, row.getFailedAttemptTotal());
    writeUnsigned(writer, QueueRow.LEGACY_PURGE_NUMBER_FIELD_NUMBER, row.getLegacyPurgeNumber());
    writeFlag(writer, QueueRow.HAS_STATES_FIELD_NUMBER, row.getHasStates());
    writeUnsigned(writer, QueueRow.MIN_STORED_AT_MS_FIELD_NUMBER, row.getMinStoredAtMs());
    writeFlag(writer, QueueRow.HAS_DEAD_LETTERS_FIELD_NUMBER, row.getHasDeadLetters());
    writeFlag(writer, QueueRow.HAS_IDLE_STATES_FIELD_NUMBER, row.getHasIdleStates());
    writeSigned(writer, QueueRow.DELAYED_COUNT_FIELD_NUMBER, row.getDelayedCount());
    writeUnsigned(writer, QueueRow.DELAY_INDEX_ROW_COUNT_FIELD_NUMBER, row.getDelayIndexRowCount());
    writeFlag(writer, QueueRow.DELAY_INDEX_NEEDS_TRIM_FIELD_NUMBER, row.getDelayIndexNeedsTrim());
    writeUnsigned(writer, QueueRow.MIN_DUE_MS_FIELD_NUMBER, row.getMinDueMs());
    writeFixed64(writer, QueueRow.SCAN_ROUTE_KEY_FIELD_NUMBER, row.getScanRouteKey());
    if (row.hasMaxStateBytes()) {
      writeTag(writer, QueueRow.MAX_STATE_BYTES_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT);
      writer.writeVarint(row.getMaxStateBytes());
    }
    if (row.hasDelayIndexBuild()) {
      writer.writeMessage(
          QueueRow.newBuilder().setDelayIndexBuild(row.getDelayIndexBuild()).build());
    }
  }

  private static void writeLeaseRow(BufferWriter writer, Lease lease) {
    writeUnsigned(writer, LeaseRow.FIRST_TOKEN_FIELD_NUMBER, lease.firstToken);
    writeUnsigned(writer, LeaseRow.TOKEN_COUNT_FIELD_NUMBER, lease.tokenCount);
    writeUnsigned(writer, LeaseRow.COMMITTED_COUNT_FIELD_NUMBER, lease.committedCount);
    writeFixed64(writer, LeaseRow.WORKER_ID_FIELD_NUMBER, lease.workerId);
    writeUnsigned(writer, LeaseRow.GRANTED_AT_MS_FIELD_NUMBER, lease.grantedAtMs);
    writeUnsigned(writer, LeaseRow.DEADLINE_MS_FIELD_NUMBER, lease.deadlineMs);
    if (lease.bodyNumbers != null) {
      for (long bodyNumber : lease.bodyNumbers) {
        writeTag(writer, LeaseRow.BODY_NUMBERS_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT);
        writer.writeVarlong(bodyNumber);
      }
    }
    writeFlag(
        writer,
        LeaseRow.STATE_UNCHANGED_FIELD_NUMBER,
        lease.committedCount > 0 && !lease.stateChanged);
    if (lease.deadlineMs - lease.grantedAtMs != lease.getGrantedDurationMs()) {
      writeUnsigned(
          writer, LeaseRow.GRANTED_DURATION_MS_FIELD_NUMBER, lease.getGrantedDurationMs());
    }
    writeFlag(writer, LeaseRow.AWAITING_START_FIELD_NUMBER, lease.awaitingStart);
    writeUnsigned(
        writer,
        LeaseRow.SUBSCRIPTION_SEQUENCE_FIELD_NUMBER,
        Integer.toUnsignedLong(lease.subscriptionSequence));
    writeText(writer, LeaseRow.PRINCIPAL_NAME_FIELD_NUMBER, lease.principalName);
  }

  private static void writeUnsigned(BufferWriter writer, int fieldNumber, long value) {
    if (value != 0) {
      writeTag(writer, fieldNumber, WireFormat.WIRETYPE_VARINT);
      writer.writeVarlong(value);
    }
  }

  private static void writeSigned(BufferWriter writer, int fieldNumber, long value) {
    writeUnsigned(writer, fieldNumber, CodedOutputStream.encodeZigZag64(value));
  }

  private static void writeFlag(BufferWriter writer, int fieldNumber, boolean value) {
    if (value) {
      writeUnsigned(writer, fieldNumber, 1);
    }
  }

  private static void writeFixed64(BufferWriter writer, int fieldNumber, long value) {
    if (value != 0) {
      writeTag(writer, fieldNumber, WireFormat.WIRETYPE_FIXED64);
      writer.writeLong(Long.reverseBytes(value));
    }
  }

  private static void writeText(BufferWriter writer, int fieldNumber, String value) {
    if (!value.isEmpty()) {
      byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
      writeTag(writer, fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      writer.writeVarint(bytes.length);
      writer.writeBytes(bytes, 0, bytes.length);
    }
  }

  private static void writeTag(BufferWriter writer, int fieldNumber, int wireType) {
    writer.writeVarint((fieldNumber << WIRE_TYPE_BITS) | wireType);
  }
}
