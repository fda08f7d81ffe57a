package dev.tiller.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.cluster.WaitReasons.Reason;
import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.client.admin.BrokerDescription.Replica;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WaitReasonsTest {
  private static final Reason DEMOTION = new Reason("any text", true);
  private static final Reason UNVERIFIED = new Reason("broker 2 is unverified", false);
  private static final Reason NONE = new Reason("", false);

  @Test
  void peerDemotionReplacesTheReasonOfReplicasWithoutALeader() {
    List<Replica> peerReplicas =
        List.of(
            createReplica(0, 0, DEMOTION),
            createReplica(1, 0, DEMOTION),
            createReplica(2, 0, DEMOTION),
            createReplica(3, 0, new Reason("broker 3 is unreachable", false)));
    List<Replica> replicas =
        List.of(
            createReplica(0, 0, NONE),
            createReplica(1, 0, UNVERIFIED),
            createReplica(2, 3, NONE),
            createReplica(3, 0, UNVERIFIED));
    BrokerDescription peer = new BrokerDescription("cluster", 1, "broker-1:1", "", 1, peerReplicas);

    assertThat(WaitReasons.groupShardIds(replicas, List.of(peer)))
        .isEqualTo(Map.of(DEMOTION, List.of(0, 1), UNVERIFIED, List.of(3)));
  }

  private static Replica createReplica(int shardId, int leaderId, Reason reason) {
    return new Replica(
        shardId, List.of(1, 2, 3), leaderId, true, reason.text(), reason.isDemotion());
  }
}
