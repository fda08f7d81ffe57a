package dev.tiller.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.client.admin.BrokerDescription.Replica;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WaitReasonsTest {
  private static final String DEMOTION = "broker 3 is unreachable; broker 2 was demoted";
  private static final String UNVERIFIED = "broker 2 restarted and its disk is unverified";

  @Test
  void peerDemotionReplacesTheReasonOfReplicasWithoutALeader() {
    List<Replica> peerReplicas =
        List.of(
            createReplica(0, 0, DEMOTION),
            createReplica(1, 0, DEMOTION),
            createReplica(2, 0, DEMOTION),
            createReplica(3, 0, "broker 3 is unreachable"));
    List<Replica> replicas =
        List.of(
            createReplica(0, 0, ""),
            createReplica(1, 0, UNVERIFIED),
            createReplica(2, 3, ""),
            createReplica(3, 0, UNVERIFIED));
    BrokerDescription peer = new BrokerDescription("cluster", 1, "broker-1:1", "", 1, peerReplicas);

    assertThat(WaitReasons.groupShardIds(replicas, List.of(peer)))
        .isEqualTo(Map.of(DEMOTION, List.of(0, 1), UNVERIFIED, List.of(3)));
  }

  private static Replica createReplica(int shardId, int leaderId, String waitReason) {
    return new Replica(shardId, List.of(1, 2, 3), leaderId, true, waitReason);
  }
}
