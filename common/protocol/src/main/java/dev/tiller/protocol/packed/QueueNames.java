package dev.tiller.protocol.packed;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.transport.buffer.BufferReader;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** The encoding of {@link CommitView#queueNames}. A valid queue name is ASCII. */
final class QueueNames {
  private QueueNames() {}

  static SharedBuffer encodeNames(List<String> names) {
    int sizeBytes = 0;
    for (String name : names) {
      sizeBytes += Short.BYTES + name.length();
    }
    ByteBuffer bytes = ByteBuffer.allocate(sizeBytes);
    for (String name : names) {
      bytes.putShort(Fields.toUnsignedShort(name.length())).put(name.getBytes(US_ASCII));
    }
    return SharedBuffer.wrap(bytes.array());
  }

  /** Throws {@link MalformedBufferException} unless {@code names} has one name for each output. */
  static void checkNames(SharedBuffer names, int outputCount) {
    BufferReader reader = new BufferReader().reset(names);
    for (int index = 0; index < outputCount; index++) {
      int sizeBytes = reader.readUnsignedShort();
      if (sizeBytes > Limits.MAX_NAME_LENGTH) {
        throw new MalformedBufferException(
            "a queue name has %d bytes but the limit is %d"
                .formatted(sizeBytes, Limits.MAX_NAME_LENGTH));
      }
      reader.skipBytes(sizeBytes);
    }
    if (reader.hasRemaining()) {
      throw new MalformedBufferException(
          reader.getRemainingBytes() + " bytes follow the queue names of a commit");
    }
  }

  static List<MessageView> resolveNames(
      SharedBuffer names, List<MessageView> outputs, ToIntFunction<String> idFinder) {
    BufferReader reader = new BufferReader().reset(names);
    List<MessageView> resolvedOutputs = new ArrayList<>(outputs.size());
    for (MessageView output : outputs) {
      int sizeBytes = reader.readUnsignedShort();
      if (sizeBytes == 0) {
        resolvedOutputs.add(output);
      } else {
        String name =
            new String(names.copyToArray(reader.skipBytes(sizeBytes), sizeBytes), US_ASCII);
        resolvedOutputs.add(
            output.withRouteKey(
                RouteKeys.ofHash(idFinder.applyAsInt(name), (int) output.routeKey())));
      }
    }
    return resolvedOutputs;
  }
}
