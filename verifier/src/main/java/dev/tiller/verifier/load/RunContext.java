package dev.tiller.verifier.load;

import dev.tiller.verifier.measurement.RunClock;
import dev.tiller.verifier.workload.TrafficModel;
import dev.tiller.verifier.workload.Workload;

/** What the producers and workers of one part share. All components are thread-safe. */
public record RunContext(
    LoadPlan plan,
    Part part,
    RunClock clock,
    TrafficModel traffic,
    MessageFactory messages,
    ErrorLog errors) {

  public static RunContext create(LoadPlan plan, Part part) {
    return new RunContext(
        plan,
        part,
        new RunClock(),
        new TrafficModel(plan.workload()),
        new MessageFactory(plan),
        new ErrorLog());
  }

  public Workload getWorkload() {
    return plan.workload();
  }
}
