package dev.tiller.queue.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.tiller.queue.rows.KeyRow;
import dev.tiller.queue.rows.QueueRow;
import dev.tiller.shard.KeyRange;
import dev.tiller.transport.buffer.BufferWriter;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Takes the fields from the schema, so a field that the encoder lacks fails a test. */
class RowEncoderTest {
  private final RowEncoder encoder = new RowEncoder();
  private final Random random = new Random(1);

  @Test
  void eachFieldOfAKeyRowIsParsedAsWritten() throws Exception {
    for (FieldDescriptor field : KeyRow.getDescriptor().getFields()) {
      KeyRow.Builder expected = KeyRow.newBuilder();
      fillField(expected, field);
      KeyEntry entry =
          new KeyEntry(0, new byte[1], 1, new QueueState(0, new KeyRange(0, 1), () -> 0));
      entry.applyRow(expected.build());

      ByteString value =
          encodeRow(writer -> encoder.writeKeyRow(writer, entry, expected.hasTtlPause()));

      assertThat(KeyRow.parseFrom(value)).isEqualTo(expected.build());
    }
  }

  @Test
  void eachFieldOfAQueueRowIsParsedAsWritten() throws Exception {
    for (FieldDescriptor field : QueueRow.getDescriptor().getFields()) {
      QueueRow.Builder expected = QueueRow.newBuilder();
      fillField(expected, field);

      expected.getTailPartitionsBuilderList().forEach(row -> row.setAdmittedCount(3));
      List<TailPartition> partitions =
          expected.getTailPartitionsList().stream().map(row -> new TailPartition(1, row)).toList();

      ByteString value = encodeRow(writer -> encoder.writeQueueRow(writer, expected, partitions));

      assertThat(QueueRow.parseFrom(value)).isEqualTo(expected.build());
    }
  }

  @Test
  void maxStateBytesOfZeroStaysPresent() throws Exception {
    QueueRow.Builder row = QueueRow.newBuilder().setMaxStateBytes(0);

    ByteString value = encodeRow(writer -> encoder.writeQueueRow(writer, row, List.of()));

    assertThat(QueueRow.parseFrom(value).hasMaxStateBytes()).isTrue();
  }

  private void fillField(Message.Builder row, FieldDescriptor field) {
    if (!field.isRepeated()) {
      row.setField(field, createValue(row, field));
      return;
    }
    // The enclosing message's size then needs three bytes.
    for (int index = 0; index < 2000; index++) {
      row.addRepeatedField(field, createValue(row, field));
    }
  }

  private Object createValue(Message.Builder row, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> random.nextInt(1, Integer.MAX_VALUE);
      case LONG -> random.nextLong();
      case BOOLEAN -> true;
      case STRING -> "größe";
      case BYTE_STRING -> ByteString.copyFromUtf8("bytes");
      case MESSAGE -> {
        Message.Builder child = row.newBuilderForField(field);
        field.getMessageType().getFields().forEach(childField -> fillField(child, childField));
        yield child.build();
      }
      default -> throw new AssertionError("no value for " + field.getFullName());
    };
  }

  static ByteString encodeRow(Consumer<BufferWriter> encoder) {
    BufferWriter writer = new BufferWriter();
    encoder.accept(writer);
    ByteString value = writer.getWritten().copyToByteString();
    writer.discard();
    return value;
  }
}
