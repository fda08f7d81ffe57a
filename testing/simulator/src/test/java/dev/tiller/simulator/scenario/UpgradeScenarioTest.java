package dev.tiller.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.proxy.ClientGroup;
import dev.tiller.protocol.FeatureLevel;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The feature level of new and upgraded clusters. */
class UpgradeScenarioTest {
  @Test
  void newClusterHasTheHighestLevel() {
    Pipeline pipeline = createPipeline(FeatureLevel.MAX);

    assertThat(pipeline.awaitErrorCode(requireLevel(pipeline.startApplication()))).isNull();
  }

  @Test
  void clientRefusesAFeatureOfAnInactiveLevel() {
    Pipeline pipeline = createPipeline(FeatureLevel.V3);

    assertThatThrownBy(() -> pipeline.awaitResult(requireLevel(pipeline.startApplication())))
        .hasMessageContaining("UNSUPPORTED_VERSION")
        .hasMessageContaining("a timer needs feature level 4, but the cluster is at level 3")
        .hasMessageContaining("tiller cluster upgrade");
  }

  private static Pipeline createPipeline(int level) {
    return Pipeline.createConfiguredPipelines(
            Map.of("control.initial-feature-level", Integer.toString(level)))
        .findFirst()
        .orElseThrow();
  }

  private static CompletableFuture<Void> requireLevel(Pipeline.Application application) {
    return ClientGroup.requireFeatureLevel(application.client(), FeatureLevel.V4, "a timer");
  }
}
