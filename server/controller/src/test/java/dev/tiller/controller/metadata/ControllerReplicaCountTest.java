package dev.tiller.controller.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.wire.BrokerRecord;
import dev.tiller.controller.wire.ClusterRecord;
import dev.tiller.protocol.RouteKeys;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ControllerReplicaCountTest {
  /** Each letter of {@code zones} is the zone of one broker. */
  @ParameterizedTest
  @CsvSource({"abcaa, 3", "abcaaaa, 3", "abcab, 5", "abcda, 5", "aaaaa, 5", "aaabb, 5", "abca, 3"})
  void fiveVotersNeverTolerateFewerZoneLossesThanThree(String zones, int expectedCount) {
    List<BrokerRecord> brokers =
        IntStream.rangeClosed(1, zones.length())
            .mapToObj(
                id ->
                    BrokerRecord.newBuilder()
                        .setBrokerId(id)
                        .setAddress("broker" + id + ":7400")
                        .setZone(zones.substring(id - 1, id))
                        .build())
            .toList();

    ClusterMetadata metadata =
        InitialMetadata.createMetadata(
            ClusterRecord.newBuilder().setReplicaCount(3).build(), brokers, 1);

    assertThat(metadata.getShardAt(RouteKeys.CONTROLLER_KEY).getRoute().getReplicaIdsList())
        .hasSize(expectedCount);
  }
}
