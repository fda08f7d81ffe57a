package dev.tiller.verifier.chaos;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.localcluster.Waiting;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionException;

/** Runs episodes of overlapping broker faults, each followed by a recovery. Not thread-safe. */
final class FaultScheduler {
  private static final int MAX_FAULT_FREE_MS = 4000;
  private static final int MAX_FAULT_MS = 5000;

  /** Short delays put a fault inside the election, split or move that the previous one started. */
  private static final List<Integer> MAX_DELAYS_MS = List.of(20, 300, 2000);

  private final List<ChaosBroker> brokers;
  private final AdminClient admin;
  private final FaultLog log;

  FaultScheduler(List<ChaosBroker> brokers, AdminClient admin, FaultLog log) {
    this.brokers = brokers;
    this.admin = admin;
    this.log = log;
  }

  void runEpisode(List<FaultKind> kinds, Random random) throws IOException {
    BrokerSelector selector = new BrokerSelector(brokers, random);
    List<ActiveFault> faults = new ArrayList<>();
    for (FaultKind kind : kinds) {
      try {
        ActiveFault fault = injectFault(kind, selector);
        log.recordFault(kind.toString(), fault.description());
        faults.add(fault);
      } catch (CompletionException e) {
        log.logEvent(kind + " was not confirmed: " + e.getMessage());
      }
      sleepUpTo(selector.drawElement(MAX_DELAYS_MS), random);
    }
    sleepUpTo(MAX_FAULT_MS, random);
    faults.forEach(fault -> fault.undo().run());
    new ClusterRecovery(brokers, admin, log).awaitRecovery();
    sleepUpTo(MAX_FAULT_FREE_MS, random);
  }

  private ActiveFault injectFault(FaultKind kind, BrokerSelector selector) throws IOException {
    return switch (kind) {
      case KILL -> new BrokerFaults(selector).killBrokers();
      case PAUSE -> new BrokerFaults(selector).pauseBrokers();
      case PARTITION -> new BrokerFaults(selector).partitionNetwork();
      case POWER_LOSS -> new BrokerFaults(selector).cutPower();
      case DISK_FULL -> new BrokerFaults(selector).fillDisks();
      case SLOW_DISK -> new BrokerFaults(selector).slowSyncs();
      case SYNC_FAILURE -> new BrokerFaults(selector).failSyncs();
      case WIPE -> new DiskDamage(selector).wipeDisk();
      case ROLLBACK -> new DiskDamage(selector).rollBackDisk();
      case CORRUPT -> new DiskDamage(selector).corruptFiles();
      case CORRUPT_SHARDS -> new ShardDamage(selector, admin).corruptShards();
      case SPLIT -> new TopologyFaults(selector, admin).splitShard();
      case MERGE -> new TopologyFaults(selector, admin).startMerge();
      case MOVE -> new TopologyFaults(selector, admin).moveShard();
      case CONTROLLER_FAILOVER -> new TopologyFaults(selector, admin).killControllerLeader();
    };
  }

  private static void sleepUpTo(int maxMs, Random random) {
    Waiting.sleep(Duration.ofMillis(random.nextInt(maxMs)));
  }
}
