package dev.tiller.cli.bench;

import dev.tiller.verifier.scenario.Scenario;
import dev.tiller.verifier.scenario.cluster.BrokerLossScenario;
import dev.tiller.verifier.scenario.cluster.ControllerOutageScenario;
import dev.tiller.verifier.scenario.cluster.DeadVoterScenario;
import dev.tiller.verifier.scenario.cluster.FailoverScenario;
import dev.tiller.verifier.scenario.cluster.FleetFaultsScenario;
import dev.tiller.verifier.scenario.cluster.GrowAndShrinkScenario;
import dev.tiller.verifier.scenario.cluster.OverloadedShardScenario;
import dev.tiller.verifier.scenario.cluster.PausedBrokerScenario;
import dev.tiller.verifier.scenario.cluster.QueueRampScenario;
import dev.tiller.verifier.scenario.cluster.QueueSpreadScenario;
import dev.tiller.verifier.scenario.cluster.RollingRestartScenario;
import dev.tiller.verifier.scenario.cluster.RollingUpgradeScenario;
import dev.tiller.verifier.scenario.cluster.SteadyPlacementScenario;
import dev.tiller.verifier.scenario.cluster.WideQueueScenario;
import dev.tiller.verifier.scenario.cluster.ZoneLossScenario;
import dev.tiller.verifier.scenario.features.BackupScenario;
import dev.tiller.verifier.scenario.features.DeliveryRateScenario;
import dev.tiller.verifier.scenario.features.IdempotentSendScenario;
import dev.tiller.verifier.scenario.features.RestoreScenario;
import dev.tiller.verifier.scenario.features.SqsBatchScenario;
import dev.tiller.verifier.scenario.features.TimerScenario;
import dev.tiller.verifier.scenario.features.TopicScenario;
import dev.tiller.verifier.scenario.scale.AbsentBrokerScenario;
import dev.tiller.verifier.scenario.scale.BacklogSizeScenario;
import dev.tiller.verifier.scenario.scale.BacklogStallScenario;
import dev.tiller.verifier.scenario.scale.ConstantBacklogScenario;
import dev.tiller.verifier.scenario.scale.DedupStateScenario;
import dev.tiller.verifier.scenario.scale.DeepBacklogScenario;
import dev.tiller.verifier.scenario.scale.DurableAckScenario;
import dev.tiller.verifier.scenario.scale.ExpiryStormScenario;
import dev.tiller.verifier.scenario.scale.FailoverStormScenario;
import dev.tiller.verifier.scenario.scale.FullDiskScenario;
import dev.tiller.verifier.scenario.scale.HotKeyScenario;
import dev.tiller.verifier.scenario.scale.IdleBacklogScenario;
import dev.tiller.verifier.scenario.scale.LargeStateScenario;
import dev.tiller.verifier.scenario.scale.ManyOutputsScenario;
import dev.tiller.verifier.scenario.scale.ManyQueuesScenario;
import dev.tiller.verifier.scenario.scale.OverloadRecoveryScenario;
import dev.tiller.verifier.scenario.scale.OverloadScenario;
import dev.tiller.verifier.scenario.scale.SteadyDrainScenario;
import java.util.List;

/** The scenarios of {@code tiller scenario}. */
final class Scenarios {
  private Scenarios() {}

  static List<Scenario> listAll() {
    return List.of(
        new DedupStateScenario(),
        new FailoverStormScenario(FailoverStormScenario.Fault.KILL),
        new FailoverStormScenario(FailoverStormScenario.Fault.PAUSE),
        new FailoverStormScenario(FailoverStormScenario.Fault.PARTITION),
        new ExpiryStormScenario(),
        new DurableAckScenario(),
        new ManyQueuesScenario(),
        new DeepBacklogScenario(DeepBacklogScenario.MessageSize.FULL),
        new DeepBacklogScenario(DeepBacklogScenario.MessageSize.SMALL),
        new LargeStateScenario(),
        new HotKeyScenario(),
        new OverloadScenario(),
        new ManyOutputsScenario(),
        new ConstantBacklogScenario(15),
        new ConstantBacklogScenario(60),
        new SteadyDrainScenario(SteadyDrainScenario.Cache.WARM),
        new SteadyDrainScenario(SteadyDrainScenario.Cache.COLD),
        new AbsentBrokerScenario(),
        new DeadVoterScenario(),
        new OverloadRecoveryScenario(),
        new BacklogStallScenario(BacklogStallScenario.Load.LEASES),
        new BacklogStallScenario(BacklogStallScenario.Load.OUTPUTS),
        new IdleBacklogScenario(),
        new BacklogSizeScenario(),
        new FullDiskScenario(),
        new GrowAndShrinkScenario(),
        new QueueSpreadScenario(),
        new QueueRampScenario(),
        new OverloadedShardScenario(),
        new SteadyPlacementScenario(),
        new PausedBrokerScenario(18, 30),
        new PausedBrokerScenario(300, 400),
        new WideQueueScenario(),
        new FailoverScenario(FailoverScenario.Load.RELATIVE_TO_PEAK),
        new FailoverScenario(FailoverScenario.Load.FIXED),
        new BrokerLossScenario(),
        new ZoneLossScenario(),
        new RollingRestartScenario(),
        new RollingUpgradeScenario(),
        new IdempotentSendScenario(),
        new TopicScenario(),
        new TimerScenario(),
        new DeliveryRateScenario(),
        new SqsBatchScenario(),
        new BackupScenario(),
        new RestoreScenario(100, 15_000_000, /* hasDistinctKeys= */ false),
        new RestoreScenario(2000, 2_000_000, /* hasDistinctKeys= */ true),
        new ControllerOutageScenario(),
        new FleetFaultsScenario());
  }
}
