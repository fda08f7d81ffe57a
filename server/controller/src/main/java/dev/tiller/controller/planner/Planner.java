package dev.tiller.controller.planner;

import dev.tiller.controller.PlannerSettings;

/** Decides the next moves, splits and leadership transfers. It is a pure function. */
public final class Planner {
  private Planner() {}

  /** Plans one round. Earlier steps have priority for shards and for each broker's move limit. */
  public static Plan createPlan(ClusterView view, Plan previousPlan, PlannerSettings settings) {
    Projection projection = new Projection(view, previousPlan, settings);
    if (projection.getEligibleBrokers().isEmpty()) {
      return Plan.EMPTY;
    }
    new RepairPlanner(projection).planRepairs();
    SplitPlanner splitPlanner = new SplitPlanner(projection);
    splitPlanner.planSplitsBySize();
    AdvancePlanner advancePlanner = new AdvancePlanner(projection, view.expectedRates());
    advancePlanner.planSplits();
    if (view.balancingEnabled()) {
      new LeaderBalancer(projection, splitPlanner).planCriticalTransfers();
      splitPlanner.planSplitsByLoad();
      advancePlanner.planPlacement();
      new LeaderBalancer(projection, splitPlanner).planBalancing();
      new ReplicaBalancer(projection).planBalancing();
    }
    return projection.toPlan();
  }
}
