package dev.tiller.broker.connection;

import dev.tiller.transport.ClientLimits;
import dev.tiller.transport.ConnectionSlots;
import dev.tiller.transport.MemoryPool;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;

/** What the connections of clients share. {@link ClientLimits} describes each part. */
public record ClientResources(
    MemoryPool requests,
    MemoryPool reads,
    MemoryPool output,
    ConnectionSlots handshakes,
    ConnectionSlots connections) {

  /** Creates the resources and registers their meters. */
  public static ClientResources create(ClientLimits limits, MeterRegistry meters) {
    ConnectionSlots connections = new ConnectionSlots(limits.maxConnectionCount());
    meters.gauge("tiller.client.connections", connections, ConnectionSlots::getCount);
    return new ClientResources(
        createPool("requests", limits.requestBytes(), meters),
        createPool("reads", limits.readBytes(), meters),
        createPool("output", limits.outputBytes(), meters),
        new ConnectionSlots(limits.maxHandshakeCount()),
        connections);
  }

  private static MemoryPool createPool(String name, long capacityBytes, MeterRegistry meters) {
    MemoryPool pool = new MemoryPool(capacityBytes);
    Tags tags = Tags.of("pool", name);
    meters.gauge("tiller.client.memory.bytes", tags, pool, MemoryPool::getChargedBytes);
    meters.more().counter("tiller.client.memory.refusals", tags, pool, MemoryPool::getRefusalCount);
    return pool;
  }
}
