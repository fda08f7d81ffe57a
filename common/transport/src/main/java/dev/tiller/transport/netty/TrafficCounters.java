package dev.tiller.transport.netty;

import java.util.concurrent.atomic.LongAdder;

/** The totals of a transport's connections, without the overhead of TLS and TCP. */
public record TrafficCounters(
    LongAdder sentBytes, LongAdder sentFrames, LongAdder receivedBytes, LongAdder receivedFrames) {
  TrafficCounters() {
    this(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder());
  }
}
