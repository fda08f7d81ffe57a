package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The status names each broker that is up but has a fault. */
class BrokerFaultTest {
  private final FakeCluster cluster = FakeCluster.startCluster(4, 1);
  private final FakeBroker broker = cluster.getBroker(4);

  @Test
  void namesAnAdvertisedAddressThatDoesNotAnswerUntilItDoes() {
    broker.killProcess();
    broker.startProcess("other:7400");
    assertThat(listFaultsAfterMs(1000))
        .containsExactly("4: it cannot be reached at its advertised address");

    broker.openListener(broker.address);
    assertThat(listFaultsAfterMs(5000)).isEmpty();
  }

  @Test
  void duplicateHaltsOnceTheBrokerAtItsAddressAnswers() {
    broker.killProcess();
    new FakeBroker(cluster, broker.address, broker.zone).startProcess("other:7400");
    cluster.loop.advanceMs(5000);
    // Without network delay, the heartbeats of both would supersede each other at one instant.
    cluster.interceptor = call -> call.getRequest().hasController();

    broker.startProcess();

    assertThatThrownBy(() -> cluster.loop.advanceMs(5000))
        .hasMessageContaining("another broker process answers");
  }

  @Test
  void namesABlockedLogOutput() {
    broker.agent.monitorLogOutput(() -> 7000);

    assertThat(listFaultsAfterMs(1000))
        .containsExactly("4: its log output has been blocked for 7 s");
  }

  @Test
  void namesAStalledDiskAndASlowBroker() {
    broker.flushDelayMs = 4000;
    assertThat(listFaultsAfterMs(1000)).containsExactly("4: its disk has been stalled for 4 s");
    cluster.loop.advanceMs(10_000);

    broker.flushDelayMs = 0;
    assertThat(listFaultsAfterMs(1000))
        .containsExactly("4: it receives no leadership or replica because it was slow");
    assertThat(listFaultsAfterMs(40_000)).isEmpty();
  }

  private List<String> listFaultsAfterMs(int durationMs) {
    cluster.loop.advanceMs(durationMs);
    return cluster.getStatus().getBrokersList().stream()
        .filter(report -> !report.getFault().isEmpty())
        .map(report -> report.getBrokerId() + ": " + report.getFault())
        .toList();
  }
}
