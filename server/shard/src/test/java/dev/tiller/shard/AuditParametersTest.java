package dev.tiller.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.tiller.protocol.wire.AgentRequest;
import dev.tiller.protocol.wire.InitCluster;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class AuditParametersTest {
  @Test
  void omitsADeeplyNestedUnknownField() {
    UnknownFieldSet nested = UnknownFieldSet.getDefaultInstance();
    for (int depth = 0; depth < 10_000; depth++) {
      ByteString content = nested.toByteString();
      nested =
          UnknownFieldSet.newBuilder()
              .addField(99, UnknownFieldSet.Field.newBuilder().addLengthDelimited(content).build())
              .build();
    }
    InitCluster.Builder parameters =
        InitCluster.newBuilder().setReplicaCount(3).setUnknownFields(nested);

    assertThat(AuditParameters.formatMessage(AgentRequest.newBuilder().setInitCluster(parameters)))
        .isEqualTo("init_cluster { replica_count: 3 }");
  }

  @Test
  void truncatesLongValuesAndListsButKeepsTheOtherFields() {
    InitCluster.Builder parameters =
        InitCluster.newBuilder()
            .addAllBrokerAddresses(Collections.nCopies(2000, "a".repeat(10_000)))
            .setReplicaCount(3);

    assertThat(AuditParameters.formatMessage(parameters))
        .hasSizeLessThan(300_000)
        .endsWith("replica_count: 3 (truncated)");
  }
}
