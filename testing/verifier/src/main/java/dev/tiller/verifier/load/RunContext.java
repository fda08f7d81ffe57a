package dev.tiller.verifier.load;

import dev.tiller.client.ReceivedMessage;
import dev.tiller.verifier.attribution.DeliveryTrace;
import dev.tiller.verifier.attribution.MessageTrace;
import dev.tiller.verifier.time.RunClock;
import dev.tiller.verifier.workload.TrafficModel;
import dev.tiller.verifier.workload.Workload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/** What the producers and workers of one part share. All components are thread-safe. */
public record RunContext(
    LoadPlan plan,
    Part part,
    RunClock clock,
    TrafficModel traffic,
    MessageFactory messages,
    ErrorLog errors) {

  public static RunContext create(LoadPlan plan, Part part) {
    return create(plan, part, new RunClock());
  }

  public static RunContext create(LoadPlan plan, Part part, RunClock clock) {
    return new RunContext(
        plan,
        part,
        clock,
        new TrafficModel(plan.workload()),
        new MessageFactory(plan),
        new ErrorLog());
  }

  /** Returns the queues that this part consumes together with another, in a stage of that size. */
  List<Integer> listSharedQueues(int workerCount) {
    return part.listWorkerRanges(workerCount).stream()
        .flatMapToInt(range -> IntStream.of(range.start(), range.end()))
        .filter(boundary -> boundary > 0 && boundary < workerCount)
        .flatMap(
            boundary -> {
              int lastQueue =
                  traffic.listAssignedQueues(boundary - 1, workerCount).max().orElseThrow();
              return traffic
                  .listAssignedQueues(boundary, workerCount)
                  .filter(queue -> queue <= lastQueue);
            })
        .distinct()
        .boxed()
        .toList();
  }

  /** Traces a message that is delivered at {@code nowUs}. {@code payload} is its whole body. */
  public DeliveryTrace traceDelivery(
      ReceivedMessage message,
      MessageHeader header,
      ByteBuffer payload,
      long nowUs,
      long handlerUs) {
    payload.position(Math.min(MessageHeader.BYTES, payload.limit()));
    MessageTrace origin = MessageTrace.readFrom(payload, header.scheduledUs(), header.createdMs());
    return DeliveryTrace.create(
        origin, header.createdMs(), message, part.index(), clock, nowUs, handlerUs);
  }

  public Workload getWorkload() {
    return plan.workload();
  }
}
