package dev.tiller.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.ProducerInfo;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TokenGrant;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Follows the procedures of docs/security.md that give a producer another token. */
@UsesSecuredCluster
class ProducerOwnershipTest {
  private final String name = "owned-" + UUID.randomUUID();
  private final SecuredCluster secured;
  private final AdminClient admin;
  private final long firstEpoch;

  ProducerOwnershipTest(SecuredCluster secured) {
    this.secured = secured;
    admin = secured.root().getAdminClient();
    admin.createQueue(name, QueueOptions.DEFAULT).join();
    try (TillerClient owner = connectClient(name)) {
      firstEpoch = sendRows(owner, 0, 3);
    }
  }

  @Test
  void replacingATokensSecretKeepsItsProducer() {
    admin.revokeToken(name).join();

    try (TillerClient owner = connectClient(name)) {
      sendRows(owner, firstEpoch, 5);
    }
    assertThat(countStoredMessages()).isEqualTo(5);
  }

  @Test
  void nameMovesToAnotherPrincipalByDeletionAndReset() {
    try (TillerClient successor = connectClient(name + ".successor")) {
      LowLevelClient operations = successor.getLowLevelClient();
      ProducerInfo producer = admin.getProducerAdmin().describeProducer(name).join();
      long nextSequence = producer.nextSequence();
      assertThat(Refusals.awaitRefusal(operations.resetProducer(name, nextSequence)).getCode())
          .isEqualTo(ErrorCode.PERMISSION_DENIED);

      admin.getProducerAdmin().deleteProducer(name, producer.epoch()).join();
      sendRows(successor, operations.resetProducer(name, nextSequence).join().epoch(), 5);
    }
    assertThat(countStoredMessages()).isEqualTo(5);
  }

  private TillerClient connectClient(String principal) {
    String token = secured.createToken(principal, new TokenGrant(name, true, false, false));
    return secured.cluster().createClientBuilder().token(token).build();
  }

  /** Sends the sequences from 1 to {@code rowCount} and returns the epoch. */
  private long sendRows(TillerClient client, long previousEpoch, int rowCount) {
    NamedProducer producer = client.openProducer(name, previousEpoch);
    for (int row = 1; row <= rowCount; row++) {
      producer.send(row, Message.of(name, "key", new byte[1])).join();
    }
    return producer.getEpoch();
  }

  private long countStoredMessages() {
    return admin.getMessageAdmin().getQueueStats(name).join().storedTotal();
  }
}
