package dev.tiller.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.Waiting;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoverLostControllerTest extends RecoveryScenario {
  @Test
  void oneOfThreeControllerReplicasFormsACluster() throws IOException, InterruptedException {
    startClusterUnderLoad(5);
    try (TillerClient client = connectClient()) {
      client.getAdminClient().setControllerReplicaCount(3).join();
    }
    Waiting.requireWithin(
        "three controller replicas",
        RecordedLoad.TIMEOUT,
        () -> listControllerBrokers().size() == 3);
    List<String> lostAddresses = listControllerBrokers().subList(0, 2);
    lostAddresses.forEach(address -> cluster.getBrokerByAddress(address).getProcess().kill());
    killBrokers();
    for (LocalBroker broker : cluster.getBrokers()) {
      if (!lostAddresses.contains(broker.getAddress())) {
        moveData(broker, oldDirectory);
      }
    }

    JsonNode result = recoverAndVerify();

    assertThat(result.get("metadata_may_be_behind").asBoolean()).isTrue();
    assertThat(result.get("rollback_evidence").isNull()).as("%s", result).isTrue();
    assertThat(result.get("missing_brokers"))
        .map(JsonNode::asText)
        .hasSameElementsAs(lostAddresses);
  }

  private List<String> listControllerBrokers() {
    ClusterStatus status = getStatus();
    return status.brokers().stream()
        .filter(broker -> status.shards().get(0).replicaIds().contains(broker.brokerId()))
        .map(ClusterStatus.Broker::address)
        .toList();
  }
}
