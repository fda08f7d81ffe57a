package dev.tiller.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The parts of a broker's memory and file descriptors that clients may use.
 *
 * @param heapBytes the size of the heap
 * @param requestBytes the heap for requests, from their first byte until they are answered
 * @param httpRequestBytes the same for the HTTP gateway
 * @param readBytes the heap for the results of reads
 * @param outputBytes the direct memory for responses that sockets have not accepted; the HTTP
 *     gateway has half as much again
 * @param maxHandshakeCount the connections that have not yet authenticated
 * @param maxConnectionCount the authenticated connections of clients
 * @param maxGatewayConnectionCount the connections from the HTTP gateway to brokers
 */
public record ClientLimits(
    long heapBytes,
    long requestBytes,
    long httpRequestBytes,
    long readBytes,
    long outputBytes,
    int maxHandshakeCount,
    int maxConnectionCount,
    int maxHttpConnectionCount,
    int maxGatewayConnectionCount) {
  /** The heap that one frame or HTTP request may need. An idle broker always has this much. */
  public static final int MAX_RESERVATION_BYTES = 64 << 20;

  // The heap of one TLS connection that no pool counts (journal/bugs/heap-bound.md).
  public static final int HANDSHAKE_BYTES = 40 << 10;
  public static final int CONNECTION_BYTES = 16 << 10;
  public static final int HTTP_CONNECTION_BYTES = 88 << 10;

  /** A smaller heap gets the limits of this one, so that it still accepts the largest request. */
  private static final long MIN_HEAP_BYTES = 1L << 30;

  private static final int MIN_RESERVED_DESCRIPTORS = 256;
  private static final int MAX_RESERVED_DESCRIPTORS = 16_384;
  private static final int MIN_CLIENT_DESCRIPTORS = 128;
  private static final int MAX_HANDSHAKE_COUNT = 4096;
  private static final int HEAP_BYTES_PER_CONNECTION = 32 << 10;
  private static final int HEAP_BYTES_PER_HTTP_CONNECTION = 256 << 10;

  /** Returns the heap for the clients of the HTTP gateway, with their routes and queue names. */
  public long getGatewayCacheBytes() {
    return Math.max(MIN_HEAP_BYTES, heapBytes) / 32;
  }

  /** Returns the limits for the heap and the descriptor limit of this process. */
  public static ClientLimits forThisProcess() {
    long descriptorLimit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE;
    return forResources(Runtime.getRuntime().maxMemory(), descriptorLimit);
  }

  /** Returns limits that leave part of {@code descriptorLimit} to files and other brokers. */
  public static ClientLimits forResources(long maxHeapBytes, long descriptorLimit) {
    long heapBytes = Math.max(MIN_HEAP_BYTES, maxHeapBytes);
    long reservedCount =
        Math.max(MIN_RESERVED_DESCRIPTORS, Math.min(descriptorLimit / 2, MAX_RESERVED_DESCRIPTORS));
    long descriptorCount = Math.max(MIN_CLIENT_DESCRIPTORS, descriptorLimit - reservedCount);
    return new ClientLimits(
        maxHeapBytes,
        heapBytes / 8,
        Math.max(2L * MAX_RESERVATION_BYTES, heapBytes / 16),
        heapBytes / 32,
        heapBytes / 4,
        (int) Math.min(descriptorCount / 8, MAX_HANDSHAKE_COUNT),
        (int) Math.min(descriptorCount / 8 * 5, heapBytes / HEAP_BYTES_PER_CONNECTION),
        (int) Math.min(descriptorCount / 8, heapBytes / HEAP_BYTES_PER_HTTP_CONNECTION),
        (int) Math.min(descriptorCount / 8, heapBytes / HEAP_BYTES_PER_HTTP_CONNECTION));
  }
}
