package dev.tiller.verifier.scenario.cluster;

import dev.tiller.localcluster.ChildProcess;
import dev.tiller.localcluster.CpuContention;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.localcluster.PeriodicPause;
import dev.tiller.localcluster.Waiting;
import dev.tiller.verifier.fault.FaultInjector;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** A failure of one broker, and the longest stall that it may cause. */
enum BrokerFailure {
  PAUSE(500),
  PARTITION(500),
  /** It receives nothing from other brokers, but they and its clients still hear it. */
  ONE_WAY(1500),
  /** Its links fail and recover alternately. */
  FLAPPING(1500),
  /** It is paused for two thirds of the time, each time too briefly to be suspected. */
  STARVATION(750),
  /** Other processes take most of its cores. It is skipped unless the brokers are pinned. */
  CONTENTION(750),
  SIGTERM(75),
  SIGKILL(150);

  private static final int FLAP_INTERVAL_MS = 700;
  private static final int STARVATION_PAUSE_MS = 180;
  private static final int STARVATION_PERIOD_MS = 270;

  private final int maxStallMs;

  BrokerFailure(int maxStallMs) {
    this.maxStallMs = maxStallMs;
  }

  int getMaxStallMs() {
    return maxStallMs;
  }

  /** Starts the failure, and returns the action that ends it. */
  Runnable startFailure(LocalCluster cluster, LocalBroker broker, FaultInjector injector) {
    ChildProcess process = broker.getProcess();
    return switch (this) {
      case PAUSE -> {
        process.pause();
        yield process::resume;
      }
      case PARTITION -> {
        injector.dropAllTraffic();
        yield injector::restoreTraffic;
      }
      case ONE_WAY -> {
        cluster.getBrokers().forEach(peer -> injector.dropTraffic(peer.getPort(), true, false));
        yield injector::restoreTraffic;
      }
      case FLAPPING -> startFlapping(injector);
      case STARVATION ->
          new PeriodicPause(broker, STARVATION_PAUSE_MS, STARVATION_PERIOD_MS)::close;
      case CONTENTION -> new CpuContention(broker)::close;
      case SIGTERM -> {
        CompletableFuture<?> exit = process.terminate();
        yield () -> {
          exit.join();
          broker.start();
        };
      }
      case SIGKILL -> {
        process.kill();
        yield broker::start;
      }
    };
  }

  private static Runnable startFlapping(FaultInjector injector) {
    AtomicBoolean isEnded = new AtomicBoolean();
    Duration interval = Duration.ofMillis(FLAP_INTERVAL_MS);
    CompletableFuture<Void> flapping =
        CompletableFuture.runAsync(
            () -> {
              while (!isEnded.get()) {
                injector.dropAllTraffic();
                Waiting.waitUntil(isEnded::get, interval);
                injector.restoreTraffic();
                Waiting.waitUntil(isEnded::get, interval);
              }
            });
    return () -> {
      isEnded.set(true);
      flapping.join();
    };
  }
}
