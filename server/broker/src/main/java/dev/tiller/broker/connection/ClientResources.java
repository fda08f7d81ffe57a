package dev.tiller.broker.connection;

import dev.tiller.transport.ClientHeap;
import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.MemoryPool;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;

/** What the connections of clients share. {@link ClientLimits} describes each part. */
public record ClientResources(
    MemoryPool requests,
    MemoryPool reads,
    MemoryPool waitingReads,
    MemoryPool output,
    ConnectionSlots handshakes,
    ConnectionSlots connections) {

  /** Creates the resources and registers their meters. */
  public static ClientResources create(ClientLimits limits, ClientHeap heap, MeterRegistry meters) {
    ConnectionSlots connections =
        heap.createSlots(limits.maxConnectionCount(), ClientLimits.CONNECTION_BYTES);
    meters.gauge("tiller.client.connections", connections, ConnectionSlots::getCount);
    return new ClientResources(
        heap.createPool("requests", limits.requestBytes()),
        heap.createPool("reads", limits.readBytes()),
        heap.createPool("waiting_reads", limits.readBytes()),
        heap.createDirectPool("output", limits.outputBytes()),
        heap.createSlots(limits.maxHandshakeCount(), ClientLimits.HANDSHAKE_BYTES),
        connections);
  }

  /** Registers the meters of one pool of a {@link ClientHeap}. */
  public static void registerPoolMeters(String name, MemoryPool pool, MeterRegistry meters) {
    Tags tags = Tags.of("pool", name);
    meters.gauge("tiller.client.memory.bytes", tags, pool, MemoryPool::getChargedBytes);
    meters.more().counter("tiller.client.memory.refusals", tags, pool, MemoryPool::getRefusalCount);
  }
}
