package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.FeatureLevel;
import dev.tiller.testsupport.RecordingCall;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void leaderWaitsUntilItsCatalogHasTheLoggedLevel() {
    cluster.sendMessages(DISPATCH, "k", "logs the level");
    cluster.catalog.featureLevel = FeatureLevel.V3;
    cluster.failOver(DISPATCH);

    RecordingCall open = cluster.openProducer(DISPATCH).openCall;
    cluster.loop.advanceMs(1000);
    assertThat(open.isEnded()).isFalse();

    cluster.catalog.featureLevel = FeatureLevel.MAX;
    cluster.loop.advanceMs(1000);
    assertThat(open.getFinalResponse().hasSessionOpened()).isTrue();
  }
}
