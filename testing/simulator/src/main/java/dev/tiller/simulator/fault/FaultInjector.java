package dev.tiller.simulator.fault;

import dev.tiller.broker.Broker;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.wire.Request;
import dev.tiller.replication.CpuSupply;
import dev.tiller.simulator.cluster.ReplicaInspector;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.simulator.cluster.SimulatedCluster;
import dev.tiller.simulator.disk.SimulatedDisk;
import dev.tiller.simulator.network.SimulatedNetwork;
import dev.tiller.simulator.runtime.Scheduler;
import dev.tiller.simulator.runtime.SimulatedProcess;
import dev.tiller.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Injects overlapping faults from a random subset of the kinds. Any number of brokers may fail at
 * once, but only one replica of each shard is damaged until every replica is verified again.
 */
public final class FaultInjector {
  private static final int MAX_FAULT_MS = 4000;

  /** Outlasts the progress check. */
  private static final int PERMANENT_FAULT_MS = 86_400_000;

  /** Relays, hedged connects and the detection of slow brokers start only after some seconds. */
  private static final int LONG_FAULT_EXTENSION_MS = 6000;

  /** A replication link that began to connect during a fault makes its next attempt after this. */
  private static final int RECONNECT_INTERVAL_MS = 500;

  /** How long after the last fault every shard must serve. */
  private static final int RECOVERY_TIMEOUT_MS = 20_000;

  private static final int PROMOTION_TIMEOUT_MS = 3000;

  private static final double LASTING_FAULT_PROBABILITY = 0.25;

  /** These four apply in turn to the seeds that have no other lasting fault. */
  private static final double INTERRUPTED_DEMOTION_PROBABILITY = 0.15;

  private static final double STORAGE_HANG_PROBABILITY = 0.1;
  private static final double DISTURBED_MERGE_PROBABILITY = 0.2;
  private static final double LASTING_DEMOTION_PROBABILITY = 0.2;

  private static final Set<Fault> DAMAGING_FAULTS =
      Set.of(
          Fault.EMPTY_DISK,
          Fault.ROLLED_BACK_DISK,
          Fault.BIT_FLIP,
          Fault.CORRUPT_STORE,
          Fault.SCATTERED_DAMAGE);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final Workload workload;
  private final ClusterOperator operator;
  private final StallMonitor stalls;
  private final List<Fault> enabledFaults;
  private final List<SimulatedProcess> stoppingProcesses = new ArrayList<>();
  private boolean diskDamaged;
  private boolean bitFlipped;
  private boolean clientLinkFailed;
  private long lastRepairMs;
  private long lastDelayedFrameMs;
  private long lastDelayedConnectMs;

  public FaultInjector(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.network = cluster.getNetwork();
    this.workload = workload;
    operator = new ClusterOperator(cluster, workload);
    stalls = new StallMonitor(cluster);
    enabledFaults =
        Stream.generate(() -> scheduler.drawElement(List.of(Fault.values())))
            .limit(scheduler.drawValue(3, 6, 12, 48))
            .toList();
  }

  /**
   * Injects faults for {@code durationMs}, and runs until every shard serves again. Some seeds then
   * get one lasting fault.
   */
  public void injectFaults(int durationMs) {
    network.setTransferListener(new SourceDeposer(cluster)::onTransferSent);
    stalls.pollReplicas();
    long endMs = scheduler.getNowMs() + durationMs;
    int maxGapMs = scheduler.drawValue(400, 1200, 2500);
    cluster.listBrokers().forEach(broker -> broker.getDisk().takeBackup());
    while (scheduler.getNowMs() < endMs) {
      scheduler.runForMs(
          scheduler.getRandom().nextInt(scheduler.drawValue(30, maxGapMs, maxGapMs)));
      scheduler.drawElement(cluster.listBrokers()).getDisk().takeBackup();
      Fault fault = scheduler.drawElement(enabledFaults);
      if (isAllowed(fault)) {
        SimulatedBroker broker = scheduler.drawElement(cluster.listBrokers());
        int faultMs = drawDurationMs(fault);
        scheduler.writeTrace(() -> "fault " + fault + " " + broker + " " + faultMs + " ms");
        scheduler.addCount("fault." + fault.name().toLowerCase(Locale.ROOT).replace('_', '-'), 1);
        lastRepairMs = Math.max(lastRepairMs, scheduler.getNowMs() + faultMs);
        recordImpairment(fault, broker, faultMs);
        injectFault(fault, broker, faultMs);
      }
    }
    network.setTransferListener(request -> 0);
    scheduler.runUntil(
        () -> stoppingProcesses.stream().noneMatch(SimulatedProcess::isAlive),
        SimulatedCluster.PROGRESS_TIMEOUT_MS,
        () -> "a broker never finished its handover");
    awaitRecovery(lastRepairMs - scheduler.getNowMs());
    injectLastingFault();
    stalls.stopPolling();
  }

  private void awaitRecovery(long remainingFaultMs) {
    scheduler.runForMs(Math.max(0, remainingFaultMs));
    workload.awaitServingShards(RECOVERY_TIMEOUT_MS, "after the last fault");
  }

  /**
   * Most of these faults require progress while they last, which a second fault could rightly
   * prevent.
   */
  private void injectLastingFault() {
    if (cluster.getReplicaCount() == 1 || bitFlipped) {
      return;
    }
    boolean isNetworkFault = scheduler.drawChance(LASTING_FAULT_PROBABILITY);
    if (!isNetworkFault && scheduler.drawChance(INTERRUPTED_DEMOTION_PROBABILITY)) {
      awaitRecovery(new InterruptedDemotion(cluster).injectFault(cluster.listBrokers()));
      return;
    }
    boolean isStorageHang = !isNetworkFault && scheduler.drawChance(STORAGE_HANG_PROBABILITY);
    boolean hasOtherFault =
        isNetworkFault || isStorageHang || scheduler.drawChance(DISTURBED_MERGE_PROBABILITY);
    LastingDemotion demotion = new LastingDemotion(cluster, workload);
    if (!hasOtherFault
        && !(demotion.isApplicable() && scheduler.drawChance(LASTING_DEMOTION_PROBABILITY))) {
      return;
    }
    scheduler.runForMs(Math.max(0, lastDelayedFrameMs - scheduler.getNowMs()));
    scheduler.runUntil(
        new ReplicaInspector(cluster)::areAllVotersVerified,
        SimulatedCluster.PROGRESS_TIMEOUT_MS,
        () -> "a voter was not verified after the last fault");
    scheduler.runUntil(
        new ReplicaInspector(cluster)::areAllVotersPromoted,
        PROMOTION_TIMEOUT_MS,
        () -> "a voter was not promoted after the last fault");
    if (!hasOtherFault) {
      scheduler.addCount("fault.lasting-demotion", 1);
      // A connect that is in transit passes a later block, and its pre-vote ends the demotion.
      scheduler.runForMs(Math.max(0, lastDelayedConnectMs - scheduler.getNowMs()));
      awaitRecovery(demotion.injectFault());
    } else if (isStorageHang) {
      new LastingStorageHang(cluster, workload, stalls)
          .injectFault(scheduler.drawElement(cluster.listBrokers()));
    } else if (!isNetworkFault) {
      scheduler.addCount("fault.disturbed-merge", 1);
      // The removal of a broker could leave a shard without a majority beside the absent one.
      operator.awaitRequests();
      new DisturbedMerge(cluster, workload).injectFault();
    } else if (scheduler.drawChance(0.5)) {
      scheduler.addCount("fault.lasting-partition", 1);
      new LastingPartition(cluster, workload).injectFault();
    } else {
      scheduler.addCount("fault.stale-leader", 1);
      // A drain that is still in flight would leave too few brokers for the drains of this fault.
      operator.awaitRequests();
      awaitRecovery(new StaleLeaderFault(cluster).injectFault());
    }
  }

  private int drawDurationMs(Fault fault) {
    int durationMs =
        1 + scheduler.getRandom().nextInt(scheduler.drawValue(100, 1000, MAX_FAULT_MS));
    return switch (fault) {
      case BROKER_LINK_CUT, SLOW_CONNECTS, SLOW_BROKER ->
          durationMs + scheduler.drawValue(0, LONG_FAULT_EXTENSION_MS);
      case LATE_REQUESTS -> durationMs + MAX_FAULT_MS;
      case READ_STALL -> durationMs + scheduler.drawValue(0, MAX_FAULT_MS / 2);
      default -> durationMs;
    };
  }

  private boolean isAllowed(Fault fault) {
    if (fault == Fault.PERMANENT_CLIENT_LINK_FAILURE) {
      // The client must be left with a broker that can relay.
      return cluster.getReplicaCount() > 1 && !clientLinkFailed;
    }
    if (!DAMAGING_FAULTS.contains(fault)) {
      return true;
    }
    // A flipped bit may be read at any later time, so its disk stays damaged.
    boolean allowed =
        cluster.getReplicaCount() > 1
            && !bitFlipped
            && (!diskDamaged || new ReplicaInspector(cluster).areAllVotersVerified());
    diskDamaged |= allowed;
    bitFlipped |= allowed && fault == Fault.BIT_FLIP;
    return allowed;
  }

  private void recordImpairment(Fault fault, SimulatedBroker broker, int durationMs) {
    switch (fault) {
      case DISK_STALL, READ_STALL, FAILED_FSYNC, FULL_DISK ->
          stalls.recordImpairment(broker, durationMs);
      case SLOW_CONNECTS ->
          cluster
              .listBrokers()
              .forEach(
                  machine -> stalls.recordImpairment(machine, durationMs + RECONNECT_INTERVAL_MS));
      case CONNECTION_RESET, UNRELIABLE_FRAMES ->
          cluster.listBrokers().forEach(machine -> stalls.recordImpairment(machine, durationMs));
      default -> {}
    }
  }

  private void injectFault(Fault fault, SimulatedBroker broker, int durationMs) {
    SimulatedDisk disk = broker.getDisk();
    switch (fault) {
      case CRASH, POWER_LOSS -> restartBroker(broker, fault == Fault.POWER_LOSS, durationMs);
      case POWER_LOSS_EVERYWHERE -> cutAllPower(durationMs);
      case GRACEFUL_RESTART -> restartGracefully(broker, durationMs);
      case CONTROLLER_CRASH -> crashController(durationMs);
      case PAUSE -> scheduler.drawElement(listProcesses()).pauseForMs(durationMs);
      case PARTITION, ONE_WAY_PARTITION ->
          partitionNetwork(broker, fault == Fault.PARTITION, durationMs);
      case LINK_FAILURE ->
          blockPath(
              scheduler.drawElement(listProcesses()),
              scheduler.drawElement(listProcesses()),
              durationMs);
      case PERMANENT_CLIENT_LINK_FAILURE -> cutClientLink(broker);
      case BROKER_LINK_CUT ->
          cutLink(scheduler.drawElement(cluster.listBrokers()).getProcess(), broker, durationMs);
      case SLOW_CONNECTS -> {
        applyDelay(network::setConnectDelayMs, durationMs, durationMs);
        long endMs = scheduler.getNowMs() + 2L * durationMs;
        lastDelayedConnectMs = Math.max(lastDelayedConnectMs, endMs);
      }
      case SLOW_BROKER -> slowDownBroker(broker, durationMs);
      case CONNECTION_RESET -> resetConnections(durationMs);
      case UNRELIABLE_FRAMES -> {
        network.setFrameFaultProbability(scheduler.drawValue(2, 10, 40) / 100.0);
        scheduler.scheduleAfterMs(durationMs, () -> network.setFrameFaultProbability(0));
        long endMs = scheduler.getNowMs() + durationMs + SimulatedNetwork.MAX_FRAME_DELAY_MS;
        lastDelayedFrameMs = Math.max(lastDelayedFrameMs, endMs);
      }
      case LATE_REQUESTS -> holdRequests(durationMs);
      case DISK_STALL -> broker.stallDisk(durationMs);
      case READ_STALL -> broker.stallReads(durationMs);
      case FAILED_FSYNC -> {
        disk.setSyncFailing(true);
        scheduler.scheduleAfterMs(durationMs, () -> disk.setSyncFailing(false));
      }
      case FULL_DISK -> {
        disk.setFreeBytes(scheduler.drawValue(0, 1000));
        scheduler.scheduleAfterMs(
            durationMs, () -> disk.setFreeBytes(SimulatedDisk.AMPLE_FREE_BYTES));
      }
      case EMPTY_DISK -> damageDisk(broker, disk::eraseData, durationMs);
      case ROLLED_BACK_DISK -> damageDisk(broker, disk::restoreBackup, durationMs);
      case BIT_FLIP -> damageDisk(broker, disk::flipBit, durationMs);
      case CORRUPT_STORE -> damageDisk(broker, disk::corruptStore, durationMs);
      case SCATTERED_DAMAGE -> new ScatteredDamage(cluster).damageShards(durationMs);
      case CLOCK_JUMP ->
          scheduler
              .drawElement(listProcesses())
              .shiftClocks(scheduler.drawValue(-3_600_000, -700, 700, 20_000), durationMs);
      case CLIENT_CRASH -> workload.restartClient(scheduler.drawElement(workload.listProcesses()));
      case SPLIT -> operator.splitShard();
      case MOVE -> operator.moveReplica();
      case LEADER_TRANSFER -> operator.transferLeadership();
      case LOOP_MIGRATION -> new LoopMigrations(cluster).migrateShards(durationMs);
      case JOIN -> operator.addBroker();
      case DRAIN -> operator.drainOrRemoveBroker();
    }
  }

  private void restartBroker(SimulatedBroker broker, boolean powerLost, int downtimeMs) {
    lastRepairMs = Math.max(lastRepairMs, scheduler.getNowMs() + downtimeMs);
    broker.crashProcess(powerLost);
    scheduler.scheduleAfterMs(downtimeMs, broker::startProcess);
  }

  private void cutAllPower(int maxDowntimeMs) {
    for (SimulatedBroker broker : cluster.listBrokers()) {
      restartBroker(broker, true, scheduler.getRandom().nextInt(maxDowntimeMs));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Scheduling cannot fail.
  private void restartGracefully(SimulatedBroker machine, int downtimeMs) {
    Broker broker = machine.findBroker();
    if (broker != null) {
      stoppingProcesses.add(machine.getProcess());
      broker
          .getControlAgent()
          .handOverLeadership()
          .thenRun(
              () -> scheduler.scheduleAfterMs(0, () -> restartBroker(machine, false, downtimeMs)));
    }
  }

  private void crashController(int downtimeMs) {
    for (SimulatedBroker machine : cluster.listBrokers()) {
      Broker broker = machine.findBroker();
      if (broker != null
          && broker.getReplicaHost().getLeaderHint(RouteKeys.CONTROLLER_SHARD_ID)
              == broker.getControlAgent().getBrokerId()) {
        restartBroker(machine, false, downtimeMs);
      }
    }
  }

  private void damageDisk(SimulatedBroker broker, Runnable damage, int downtimeMs) {
    if (scheduler.drawChance(0.2)) {
      cutAllPower(downtimeMs);
    }
    restartBroker(broker, scheduler.drawChance(0.5), downtimeMs);
    damage.run();
  }

  private void cutClientLink(SimulatedBroker broker) {
    clientLinkFailed = true;
    cutLink(scheduler.drawElement(workload.listProcesses()), broker, PERMANENT_FAULT_MS);
  }

  private void cutLink(SimulatedProcess process, SimulatedBroker broker, int durationMs) {
    blockPath(process, broker.getProcess(), durationMs);
    blockPath(broker.getProcess(), process, durationMs);
  }

  private void slowDownBroker(SimulatedBroker broker, int durationMs) {
    List<IntConsumer> delaySetters =
        List.of(broker.getProcess()::setDelayMs, broker::setDiskDelayMs, broker::setNetworkDelayMs);
    IntConsumer delaySetter = scheduler.drawElement(delaySetters);
    int delayMs = scheduler.drawValue(50, 300, 700);
    applyDelay(delaySetter, delayMs, durationMs);
    Broker running = broker.findBroker();
    if (running != null && scheduler.drawChance(0.5)) {
      running.getReplicaHost().setCpuSupply(CpuSupply.STARVED);
      scheduler.scheduleAfterMs(
          durationMs, () -> running.getReplicaHost().setCpuSupply(CpuSupply.SUFFICIENT));
    }
    // A task or frame from the fault's last moment is still delayed in full.
    lastRepairMs = Math.max(lastRepairMs, scheduler.getNowMs() + durationMs + delayMs);
    stalls.recordImpairment(broker, durationMs + delayMs);
  }

  private void applyDelay(IntConsumer delaySetter, int delayMs, int durationMs) {
    delaySetter.accept(delayMs);
    scheduler.scheduleAfterMs(durationMs, () -> delaySetter.accept(0));
  }

  /** Administrative writes are rare, and their late copies can do the most damage. */
  private void holdRequests(int durationMs) {
    double probability = scheduler.drawValue(0, 1, 5) / 100.0;
    network.holdRequests(
        body -> {
          Request request = ProtobufRequest.unwrapRequest(body);
          boolean isAdministrativeWrite =
              request.hasTicket()
                  || request.getOpenSession().getOpenId() != 0
                  || request.getController().hasPutQueue()
                  || request.getController().hasDeleteQueue();
          return scheduler.drawChance(isAdministrativeWrite ? 0.3 : probability);
        },
        durationMs);
  }

  private void resetConnections(int durationMs) {
    for (int delayMs = 0; delayMs < durationMs; delayMs += 50) {
      scheduler.scheduleAfterMs(delayMs, network::resetRandomConnection);
    }
  }

  private void partitionNetwork(SimulatedBroker broker, boolean bothWays, int durationMs) {
    List<SimulatedProcess> outside = new ArrayList<>();
    List<SimulatedProcess> inside = new ArrayList<>();
    for (SimulatedProcess process : listProcesses()) {
      (process == broker.getProcess() || scheduler.drawChance(0.2) ? inside : outside).add(process);
    }
    boolean outbound = scheduler.drawChance(0.5);
    for (SimulatedProcess first : outbound ? inside : outside) {
      for (SimulatedProcess second : outbound ? outside : inside) {
        blockPath(first, second, durationMs);
        if (bothWays) {
          blockPath(second, first, durationMs);
        }
      }
    }
  }

  private void blockPath(SimulatedProcess source, SimulatedProcess target, int durationMs) {
    scheduler.writeTrace(() -> "block " + source.getHost() + " > " + target.getHost());
    network.blockPath(source.getHost(), target.getHost(), durationMs);
  }

  private List<SimulatedProcess> listProcesses() {
    return Stream.concat(
            cluster.listBrokers().stream().map(SimulatedBroker::getProcess),
            workload.listProcesses().stream())
        .toList();
  }
}
