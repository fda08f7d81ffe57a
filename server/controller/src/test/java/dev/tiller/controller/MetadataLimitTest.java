package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.controller.metadata.ClusterMetadata;
import dev.tiller.controller.metadata.InitialMetadata;
import dev.tiller.controller.wire.MetadataRecord;
import dev.tiller.controller.wire.QueueRecord;
import dev.tiller.controller.wire.TokenRecord;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.TokenSecrets;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.CreateToken;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TokenGrant;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataLimitTest {
  private static final int LIMIT_BYTES = 64_000;
  private static final List<TokenGrant> GRANTS =
      Collections.nCopies(
          32, TokenGrant.newBuilder().setQueuePrefix("p".repeat(200)).setRead(true).build());

  private final FakeCluster cluster =
      FakeCluster.startCluster(
          new ControlSettings(
              500,
              3000,
              5000,
              100,
              100,
              1000,
              LIMIT_BYTES,
              FeatureLevel.MAX,
              PlannerSettings.DEFAULT),
          3,
          1);

  @Test
  void refusesOnlyNewRecordsAtTheLimit() {
    int queueId = cluster.createQueue("first");
    int queueCount = 0;
    while (queueCount < 100 && !putQueue("queue" + queueCount, 1).hasFailure()) {
      queueCount++;
    }

    assertThat(queueCount).isBetween(20, LIMIT_BYTES / 1000);
    assertThat(putQueue("extra", 1).getFailure().getCode()).isEqualTo(FailureCode.QUOTA_EXCEEDED);
    assertThat(createToken("token").getFailure().getCode()).isEqualTo(FailureCode.QUOTA_EXCEEDED);
    assertThat(putQueue("first", 1000).hasFailure()).isFalse();

    cluster.executeRequest(FakeCluster.createDeleteRequest("first", queueId));
    assertThat(putQueue("extra", 1).hasFailure()).isFalse();
  }

  @Test
  void countsATokenByItsGrants() {
    assertThat(createToken("first").hasFailure()).isFalse();
    assertThat(createToken("second").getFailure().getCode()).isEqualTo(FailureCode.QUOTA_EXCEEDED);
  }

  @Test
  void smallestDefaultHolds60000QueuesAnd400Tokens() {
    QueueRecord.Builder queue = QueueRecord.newBuilder().setCreatedAtMs(System.currentTimeMillis());
    queue
        .getQueueBuilder()
        .setQueueId(Integer.MAX_VALUE)
        .setName("q".repeat(100))
        .setSettings(InitialMetadata.DEFAULT_QUEUE_SETTINGS);
    TokenRecord.Builder token = TokenRecord.newBuilder();
    token.getEntryBuilder().setName("t".repeat(200)).addAllGrants(GRANTS);

    assertThat(
            60_000
                    * ClusterMetadata.estimateHeapBytes(
                        MetadataRecord.newBuilder().setQueue(queue).build())
                + 400
                    * ClusterMetadata.estimateHeapBytes(
                        MetadataRecord.newBuilder().setToken(token).build()))
        .isLessThan(128L << 20);
  }

  private Response putQueue(String name, int maxAttempts) {
    return cluster.callController(
        FakeCluster.createPutRequest(name, QueueChanges.newBuilder().setMaxAttempts(maxAttempts)));
  }

  private Response createToken(String name) {
    return cluster.callController(
        ControllerRequest.newBuilder()
            .setCreateToken(
                CreateToken.newBuilder()
                    .setName(name)
                    .setSecretHash(
                        TokenSecrets.hashSecret(TokenSecrets.generateSecret(new SecureRandom())))
                    .addAllGrants(GRANTS)));
  }
}
