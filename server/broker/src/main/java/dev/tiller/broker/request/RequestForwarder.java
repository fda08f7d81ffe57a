package dev.tiller.broker.request;

import dev.tiller.protocol.packed.ForwardedRequest;
import dev.tiller.protocol.routing.ForwardingGrid;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.transport.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Function;

/** Serves other brokers as the middle of a path through the {@link ForwardingGrid}. */
public final class RequestForwarder {
  private final Function<EventLoop, ForwardingGrid> gridByLoop;
  private final Counter forwardedRequests;

  public RequestForwarder(Function<EventLoop, ForwardingGrid> gridByLoop, MeterRegistry meters) {
    this.gridByLoop = gridByLoop;
    forwardedRequests = meters.counter("tiller.transfers.forwarded");
  }

  /** Call it on the loop of the call's connection. */
  void forwardCall(ConnectionCall call, ForwardedRequest request) {
    if (!call.getPrincipal().isBroker()) {
      call.fail(FailureCode.PERMISSION_DENIED, "only a broker may have a request forwarded");
      return;
    }
    forwardedRequests.increment();
    gridByLoop
        .apply(call.getLoop().getEventLoop())
        .forwardRequest(call.getShardId(), request, call::respond);
    call.releaseRequest();
  }
}
