package dev.tiller.queue.ordering;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.LeaseRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.queue.rows.TailPartitionRow;
import dev.tiller.transport.buffer.BufferWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * Writes the rows that every message changes in the wire format of Protocol Buffers, without
 * building their objects. The generated classes parse them.
 */
final class RowEncoder {
  private static final int WIRE_TYPE_BITS = 3;

  /** An embedded message's size is not known in advance, so its varint is padded to this length. */
  private static final int SIZE_BYTES = 3;

  /** A tag and a varint. */
  private static final int MAX_FIELD_BYTES = 15;

  /** Collects a row, because writing single bytes to a pooled buffer is slower than one copy. */
  private byte[] bytes = {};

  private int length;
  private String lastText = "";
  private byte[] lastTextBytes = {};

  void writeKeyRow(BufferWriter writer, KeyEntry entry, boolean includesPause) {
    writeUnsigned(KeyRow.HEAD_SEQUENCE_FIELD_NUMBER, entry.headSequence);
    writeUnsigned(KeyRow.MESSAGE_COUNT_FIELD_NUMBER, entry.messageCount);
    writeFlag(KeyRow.UNKEYED_FIELD_NUMBER, entry.unkeyed);
    writeUnsigned(KeyRow.MAX_MESSAGE_BYTES_FIELD_NUMBER, entry.maxMessageBytes);
    writeUnsigned(KeyRow.HEAD_STORED_AT_MS_FIELD_NUMBER, entry.headStoredAtMs);
    if (entry.lease != null) {
      int sizeOffset = beginMessage(KeyRow.LEASE_FIELD_NUMBER);
      writeLeaseRow(entry.lease);
      endMessage(sizeOffset);
    }
    writeUnsigned(KeyRow.FAILED_ATTEMPTS_FIELD_NUMBER, entry.failedAttempts);
    writeText(KeyRow.LAST_ERROR_FIELD_NUMBER, entry.lastError);
    writeUnsigned(KeyRow.RETRY_AT_MS_FIELD_NUMBER, entry.retryAtMs);
    writeFlag(KeyRow.PARKED_FIELD_NUMBER, entry.parked);
    writeFlag(KeyRow.NACKED_FIELD_NUMBER, entry.nacked);
    writeFlag(KeyRow.HAS_BODY_ROWS_FIELD_NUMBER, entry.hasBodyRows);
    writeFlag(KeyRow.HAS_STUCK_KEY_ROW_FIELD_NUMBER, entry.hasStuckKeyRow);
    writeFlag(KeyRow.AWAITING_OPERATOR_FIELD_NUMBER, entry.awaitingOperator);
    writeFlag(KeyRow.AWAITING_MOVE_FIELD_NUMBER, entry.awaitingMove);
    writeUnsigned(KeyRow.FAILURE_NUMBER_FIELD_NUMBER, entry.failureNumber);
    writeFlag(KeyRow.HAS_TIMERS_FIELD_NUMBER, entry.hasTimers);
    writeText(KeyRow.HEAD_TIMER_NAME_FIELD_NUMBER, entry.headTimerName);
    writeUnsigned(KeyRow.HEAD_TAIL_POSITION_FIELD_NUMBER, entry.getHeadTailPosition());
    if (includesPause) {
      writeBytes(KeyRow.TTL_PAUSE_FIELD_NUMBER, entry.ttlPause.toByteArray());
    }
    flushRow(writer);
  }

  void writeQueueRow(BufferWriter writer, QueueRow.Builder row, List<TailPartition> partitions) {
    writeSigned(QueueRow.MESSAGE_COUNT_FIELD_NUMBER, row.getMessageCount());
    writeSigned(QueueRow.LEASED_COUNT_FIELD_NUMBER, row.getLeasedCount());
    writeSigned(QueueRow.LEGACY_DELAYED_COUNT_FIELD_NUMBER, row.getLegacyDelayedCount());
    writeSigned(QueueRow.PARKED_KEY_COUNT_FIELD_NUMBER, row.getParkedKeyCount());
    writeUnsigned(QueueRow.STORED_TOTAL_FIELD_NUMBER, row.getStoredTotal());
    writeUnsigned(QueueRow.COMMITTED_TOTAL_FIELD_NUMBER, row.getCommittedTotal());
    writeUnsigned(QueueRow.FAILED_ATTEMPT_TOTAL_FIELD_NUMBER, row.getFailedAttemptTotal());
    writeUnsigned(QueueRow.LEGACY_PURGE_NUMBER_FIELD_NUMBER, row.getLegacyPurgeNumber());
    writeFlag(QueueRow.HAS_STATES_FIELD_NUMBER, row.getHasStates());
    writeUnsigned(QueueRow.MIN_STORED_AT_MS_FIELD_NUMBER, row.getMinStoredAtMs());
    writeFlag(QueueRow.HAS_DEAD_LETTERS_FIELD_NUMBER, row.getHasDeadLetters());
    writeFlag(QueueRow.HAS_IDLE_STATES_FIELD_NUMBER, row.getHasIdleStates());
    writeSigned(QueueRow.DELAYED_COUNT_FIELD_NUMBER, row.getDelayedCount());
    writeUnsigned(QueueRow.DELAY_INDEX_ROW_COUNT_FIELD_NUMBER, row.getDelayIndexRowCount());
    writeFlag(QueueRow.DELAY_INDEX_NEEDS_TRIM_FIELD_NUMBER, row.getDelayIndexNeedsTrim());
    writeUnsigned(QueueRow.MIN_DUE_MS_FIELD_NUMBER, row.getMinDueMs());
    writeUnsigned(QueueRow.LAST_FIFO_DUE_MS_FIELD_NUMBER, row.getLastFifoDueMs());
    writeUnsigned(QueueRow.UNINDEXED_TIMER_COUNT_FIELD_NUMBER, row.getUnindexedTimerCount());
    writeUnsigned(QueueRow.MIN_UNINDEXED_DUE_MS_FIELD_NUMBER, row.getMinUnindexedDueMs());
    writeUnsigned(QueueRow.TIMER_INDEX_END_NUMBER_FIELD_NUMBER, row.getTimerIndexEndNumber());
    writeFixed64(QueueRow.SCAN_ROUTE_KEY_FIELD_NUMBER, row.getScanRouteKey());
    writeUnsigned(QueueRow.EXPIRED_TOTAL_FIELD_NUMBER, row.getExpiredTotal());
    writeUnsigned(QueueRow.MIN_MESSAGE_TTL_MS_FIELD_NUMBER, row.getMinMessageTtlMs());
    writeUnsigned(QueueRow.MAX_EXPIRY_TICK_MS_FIELD_NUMBER, row.getMaxExpiryTickMs());
    for (int index = 0; index < partitions.size(); index++) {
      int sizeOffset = beginMessage(QueueRow.TAIL_PARTITIONS_FIELD_NUMBER);
      writePartitionRow(partitions.get(index));
      endMessage(sizeOffset);
    }
    if (row.hasTtlStartTickMs()) {
      writeTag(QueueRow.TTL_START_TICK_MS_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT);
      writeVarint(row.getTtlStartTickMs());
    }
    if (row.hasMaxStateBytes()) {
      writeTag(QueueRow.MAX_STATE_BYTES_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT);
      writeVarint(row.getMaxStateBytes());
    }
    if (row.hasMessageCountError()) {
      writeTag(QueueRow.MESSAGE_COUNT_ERROR_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT);
      writeVarint(CodedOutputStream.encodeZigZag64(row.getMessageCountError()));
    }
    if (row.hasDelayIndexBuild()) {
      writeBytes(QueueRow.DELAY_INDEX_BUILD_FIELD_NUMBER, row.getDelayIndexBuild().toByteArray());
    }
    flushRow(writer);
  }

  private void writeLeaseRow(Lease lease) {
    writeUnsigned(LeaseRow.FIRST_TOKEN_FIELD_NUMBER, lease.firstToken);
    writeUnsigned(LeaseRow.TOKEN_COUNT_FIELD_NUMBER, lease.tokenCount);
    writeUnsigned(LeaseRow.COMMITTED_COUNT_FIELD_NUMBER, lease.committedCount);
    writeFixed64(LeaseRow.WORKER_ID_FIELD_NUMBER, lease.workerId);
    writeUnsigned(LeaseRow.GRANTED_AT_MS_FIELD_NUMBER, lease.grantedAtMs);
    writeUnsigned(LeaseRow.DEADLINE_MS_FIELD_NUMBER, lease.deadlineMs);
    if (lease.bodyNumbers != null) {
      for (long bodyNumber : lease.bodyNumbers) {
        writeTag(LeaseRow.BODY_NUMBERS_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT);
        writeVarint(bodyNumber);
      }
    }
    writeFlag(
        LeaseRow.STATE_UNCHANGED_FIELD_NUMBER, lease.committedCount > 0 && !lease.stateChanged);
    if (lease.deadlineMs - lease.grantedAtMs != lease.getGrantedDurationMs()) {
      writeUnsigned(LeaseRow.GRANTED_DURATION_MS_FIELD_NUMBER, lease.getGrantedDurationMs());
    }
    writeFlag(LeaseRow.AWAITING_START_FIELD_NUMBER, lease.awaitingStart);
    writeFlag(LeaseRow.COMMIT_REFUSED_FIELD_NUMBER, lease.commitRefused);
    writeUnsigned(
        LeaseRow.SUBSCRIPTION_SEQUENCE_FIELD_NUMBER,
        Integer.toUnsignedLong(lease.subscriptionSequence));
    writeText(LeaseRow.PRINCIPAL_NAME_FIELD_NUMBER, lease.principalName);
    if (lease.visibilityChanges != null) {
      writeBytes(LeaseRow.VISIBILITY_CHANGES_FIELD_NUMBER, lease.visibilityChanges.toByteArray());
    }
  }

  private void writePartitionRow(TailPartition partition) {
    writeUnsigned(
        TailPartitionRow.FIRST_HASH_FIELD_NUMBER,
        Integer.toUnsignedLong((int) partition.range.start()));
    writeUnsigned(
        TailPartitionRow.LAST_HASH_FIELD_NUMBER,
        Integer.toUnsignedLong((int) (partition.range.end() - 1)));
    writeUnsigned(TailPartitionRow.TRIM_POSITION_FIELD_NUMBER, partition.trimPosition);
    writeUnsigned(
        TailPartitionRow.ADMITTED_COUNT_FIELD_NUMBER, partition.cursor - partition.trimPosition);
    writeUnsigned(TailPartitionRow.WAITING_COUNT_FIELD_NUMBER, partition.getWaitingCount());
    writeUnsigned(TailPartitionRow.HEAD_STORED_AT_MS_FIELD_NUMBER, partition.headStoredAtMs);
    writeFlag(TailPartitionRow.HAS_ATTACHED_ROWS_FIELD_NUMBER, partition.hasAttachedRows);
  }

  /** Starts an embedded message, and returns the argument of {@link #endMessage}. */
  private int beginMessage(int fieldNumber) {
    writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    length += SIZE_BYTES;
    return length - SIZE_BYTES;
  }

  private void endMessage(int sizeOffset) {
    int sizeBytes = length - sizeOffset - SIZE_BYTES;
    bytes[sizeOffset] = (byte) (sizeBytes | 0x80);
    bytes[sizeOffset + 1] = (byte) ((sizeBytes >>> 7) | 0x80);
    bytes[sizeOffset + 2] = (byte) (sizeBytes >>> 14);
  }

  private void writeUnsigned(int fieldNumber, long value) {
    if (value != 0) {
      writeTag(fieldNumber, WireFormat.WIRETYPE_VARINT);
      writeVarint(value);
    }
  }

  private void writeSigned(int fieldNumber, long value) {
    writeUnsigned(fieldNumber, CodedOutputStream.encodeZigZag64(value));
  }

  private void writeFlag(int fieldNumber, boolean value) {
    if (value) {
      writeUnsigned(fieldNumber, 1);
    }
  }

  private void writeFixed64(int fieldNumber, long value) {
    if (value != 0) {
      writeTag(fieldNumber, WireFormat.WIRETYPE_FIXED64);
      for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
        bytes[length++] = (byte) (value >>> shift);
      }
    }
  }

  private void writeText(int fieldNumber, String value) {
    if (value.isEmpty()) {
      return;
    }
    if (!value.equals(lastText)) {
      lastText = value;
      lastTextBytes = value.getBytes(StandardCharsets.UTF_8);
    }
    writeBytes(fieldNumber, lastTextBytes);
  }

  private void writeBytes(int fieldNumber, byte[] value) {
    ensureWritable(MAX_FIELD_BYTES + value.length);
    writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    writeVarint(value.length);
    System.arraycopy(value, 0, bytes, length, value.length);
    length += value.length;
  }

  /** Also makes room for the number that follows. */
  private void writeTag(int fieldNumber, int wireType) {
    ensureWritable(MAX_FIELD_BYTES);
    writeVarint((fieldNumber << WIRE_TYPE_BITS) | wireType);
  }

  private void writeVarint(long value) {
    int offset = length;
    long remainingBits = value;
    for (; remainingBits >>> 7 != 0; remainingBits >>>= 7) {
      bytes[offset++] = (byte) (remainingBits | 0x80);
    }
    bytes[offset] = (byte) remainingBits;
    length = offset + 1;
  }

  private void ensureWritable(int byteCount) {
    if (bytes.length - length < byteCount) {
      bytes = Arrays.copyOf(bytes, 2 * (length + byteCount));
    }
  }

  private void flushRow(BufferWriter writer) {
    writer.writeBytes(bytes, 0, length);
    length = 0;
  }
}
