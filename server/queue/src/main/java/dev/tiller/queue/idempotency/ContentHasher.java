package dev.tiller.queue.idempotency;

import com.google.common.hash.Hashing;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.wire.Header;
import dev.tiller.transport.buffer.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Hashes what a repeat of a send must not change. The hash is part of the stored format. It detects
 * a caller's mistake and protects nothing, so it consists of two checksums that CPUs accelerate.
 */
final class ContentHasher {
  /** The W3C trace context, which differs between the attempts of one web request. */
  private static final Set<String> IGNORED_HEADERS = Set.of("traceparent", "tracestate", "baggage");

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final CRC32 highChecksum = new CRC32();
  private final CRC32C lowChecksum = new CRC32C();

  /** Returns the hash of the body, the delay, the TTL, and the headers in any order. */
  long computeHash(MessageView message) {
    SharedBuffer body = message.content().getBody();
    ByteBuffer bytes = body.asByteBuffer(0, body.getLength()).mark();
    highChecksum.reset();
    highChecksum.update(bytes);
    lowChecksum.reset();
    lowChecksum.update(bytes.reset());
    long hash = (highChecksum.getValue() << Integer.SIZE) | lowChecksum.getValue();
    hash = hash * MULTIPLIER + message.delayMs();
    hash = hash * MULTIPLIER + message.options().getTtlMs();
    return message.content().getHeaderCount() == 0 ? hash : hash + computeHeaderHash(message);
  }

  private static long computeHeaderHash(MessageView message) {
    long sum = 0;
    for (Header header : message.content().copyHeaders()) {
      if (!IGNORED_HEADERS.contains(header.getName().toLowerCase(Locale.ROOT))) {
        sum += Hashing.farmHashFingerprint64().hashBytes(header.toByteArray()).asLong();
      }
    }
    return sum;
  }
}
