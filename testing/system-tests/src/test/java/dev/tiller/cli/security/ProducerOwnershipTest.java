package dev.tiller.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.Tiller;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BackupLocation;
import dev.tiller.client.admin.ProducerInfo;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.RestoreOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  void onlyTheOwnerCanFenceAndNeedsNoReadRight(@TempDir Path directory) throws IOException {
    assertThat(runFenceCommand(secured.files().getRootTokenFile()))
        .contains("PERMISSION_DENIED", "the token of its owner, " + name);
    assertThat(admin.getProducerAdmin().describeProducer(name).join().epoch())
        .isEqualTo(firstEpoch);

    TokenGrant grant = new TokenGrant(name, true, false, false);
    Path tokenFile = directory.resolve("token");
    Files.writeString(tokenFile, secured.createToken(name + ".other", grant));
    assertThat(runFenceCommand(tokenFile)).contains("PERMISSION_DENIED", "another principal");

    admin.revokeToken(name).join();
    Files.writeString(tokenFile, secured.createToken(name, grant));
    assertThat(runFenceCommand(tokenFile))
        .contains("epoch " + (firstEpoch + 1) + " and next sequence 4");
  }

  @Test
  void restoredClusterWithoutSecurityLetsAnyoneUseTheName(@TempDir Path directory)
      throws IOException {
    BackupLocation location = BackupLocation.ofDirectory(directory.toString());
    admin.createBackup(location, 0, progress -> {}).join();

    try (LocalCluster copy =
            LocalCluster.builder(1)
                .restoreFrom(new RestoreOptions(location, "", 1), progress -> {})
                .start();
        TillerClient client = copy.createClientBuilder().build()) {
      sendRows(client, 0, 5);

      ProducerInfo producer =
          client.getAdminClient().getProducerAdmin().describeProducer(name).join();
      assertThat(producer.nextSequence()).isEqualTo(6);
      assertThat(producer.owner()).isEqualTo(name);
    }
  }

  private String runFenceCommand(Path tokenFile) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    Tiller.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(
            "producer",
            "fence",
            name,
            "--yes",
            "--bootstrap=" + secured.cluster().getBootstrap(),
            "--tls-ca=" + secured.files().getCaFile(),
            "--token-file=" + tokenFile);
    return output.toString();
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
