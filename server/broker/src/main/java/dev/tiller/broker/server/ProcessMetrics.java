package dev.tiller.broker.server;

import dev.tiller.transport.buffer.BufferPool;
import dev.tiller.transport.netty.TrafficCounters;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Registers the meters of the process and its sockets. */
final class ProcessMetrics {
  private static final HeapAllocation ALLOCATION = new HeapAllocation();

  private ProcessMetrics() {}

  static void registerMeters(MeterRegistry registry, TrafficCounters traffic) {
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    ProcessIo.CURRENT.registerMeters(registry);
    FunctionCounter.builder(
            "tiller.heap.allocated.bytes", ALLOCATION, HeapAllocation::sampleTotalBytes)
        .register(registry);
    registry.gauge("tiller.buffers.pooled.bytes", BufferPool.DEFAULT, BufferPool::getUsedBytes);
    FunctionCounter.builder(
            "tiller.buffers.unpooled.bytes", BufferPool.DEFAULT, BufferPool::getHeapAllocatedBytes)
        .register(registry);
    Map.of(
            "tiller.network.sent.bytes", traffic.sentBytes(),
            "tiller.network.sent.frames", traffic.sentFrames(),
            "tiller.network.received.bytes", traffic.receivedBytes(),
            "tiller.network.received.frames", traffic.receivedFrames())
        .forEach(
            (name, adder) ->
                FunctionCounter.builder(name, adder, LongAdder::doubleValue).register(registry));
  }
}
