package dev.tiller.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  @Test
  void aFixedSampleOfSeedsPassesAndReachesTheRarePaths() {
    Campaign.Report report =
        new Campaign(1, 100, result -> {})
            .runSeeds(Runtime.getRuntime().availableProcessors(), 10, null);

    assertThat(report.failures()).isEmpty();
    assertThat(report.counts())
        .extractingByKeys(
            "fault.torn-write",
            "fault.rolled-back-disk",
            "fault.repeated-transfer",
            "fault.held-request",
            "fault.read-stall",
            "fault.lasting-partition",
            "fault.erased-former-member",
            "fault.restored-former-member",
            "client.update-settings.OK",
            "client.reopen-producer.OK",
            "client.purge-and-send.OK",
            "client.recreate-deleted.OK",
            "client.move-to-deleted.OK",
            "backup.restored",
            "operator.upgrade",
            "broker.quarantine",
            "client.commit.LEASE_EXPIRED",
            "client.deletion.OK",
            "client.purge.OK",
            "client.redrive-failing.OK",
            "client.revoke-token.OK",
            "client.resend.SESSION_EXPIRED",
            "client.send.FENCED_EPOCH",
            "client.state-expired",
            "tiller.keys.held",
            "tiller.keys.spilled",
            "tiller.tail.messages",
            "tiller.outbox.prepared.bytes",
            "tiller.outbox.fallback.bytes",
            "tiller.prepares.recovered",
            "tiller.prepares.dropped",
            "tiller.controller.moves",
            "tiller.replication.demotions",
            "tiller.replication.replicas.discarded",
            "tiller.replication.stores.replaced",
            "tiller.replication.wal.batches.damaged",
            "tiller.replication.snapshots.installed",
            "tiller.replication.splits.applied")
        .allSatisfy(count -> assertThat(count).isPositive());
  }

  @ParameterizedTest
  @CsvFileSource(resources = "failed-seeds.csv")
  void aSeedThatOnceFailedPasses(long seed) {
    assertThat(Simulation.runSeed(seed, null).failure()).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aSeedReplaysExactly(long seed) {
    assertThat(Simulation.runSeed(seed, null)).isEqualTo(Simulation.runSeed(seed, null));
  }

  @Test
  void tracingDoesNotChangeARun() {
    List<String> trace = new ArrayList<>();

    assertThat(Simulation.runSeed(1, trace::add)).isEqualTo(Simulation.runSeed(1, null));
    assertThat(trace).anyMatch(line -> line.contains("fault"));
  }
}
