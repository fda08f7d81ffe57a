package dev.tiller.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.cli.SharedCluster;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.verifier.fault.FaultInjector;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HungDiskTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @Test
  void brokerExitsAlthoughAFlushOfItsStoreStillHangs() throws IOException {
    List<FaultInjector> injectors = new ArrayList<>();
    try (LocalCluster cluster =
            LocalCluster.builder(3)
                .configureBrokers(
                    broker -> {
                      broker.addJvmFlags(SharedCluster.JVM_FLAGS);
                      broker.putSetting("replication.checkpoints.interval-ms", "10s");
                      if (broker.getIndex() == 2) {
                        injectors.add(FaultInjector.attach(broker));
                      }
                    })
                .start();
        TillerClient client = cluster.createClientBuilder().requestTimeout(TIMEOUT).build()) {
      LocalBroker broker = cluster.getBroker(2);
      broker.disableCrashReports();
      // Every broker logs a deletion, so the next checkpoint has something to flush.
      client.getAdminClient().createQueue("jobs", QueueOptions.DEFAULT).join();
      client.getAdminClient().deleteQueue("jobs").join();

      injectors.get(0).setMinSyncDuration(TIMEOUT.multipliedBy(2));

      await().atMost(TIMEOUT).until(() -> !broker.isAlive());
      assertThat(broker.getProcess().getExitCode()).hasValue(70);
      assertThat(broker.readLogTail()).contains("have made no progress");
    }
  }
}
