package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static dev.tiller.simulator.scenario.Pipeline.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Delivery;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.StateChange;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BackupLocation;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestType;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.shard.mutation.RowKeys;
import dev.tiller.simulator.cluster.SimulatedBroker;
import dev.tiller.storage.checkpoint.CheckpointBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open limits. {@code journal/bugs/documented-limits.md} says why each remains. */
class DocumentedLimitScenarioTest {
  private static final ReceiveOptions LONG_POLL =
      ReceiveOptions.DEFAULT.withWaitTime(Duration.ofSeconds(10));

  private final Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
  private final LowLevelClient requests =
      pipeline.getCluster().getOperatorClient().getLowLevelClient();

  @Test
  @ExpectedToFail(
      value = "Copies of all disks look like a restart",
      withExceptions = AssertionError.class)
  void clusterOnCopiesOfAllDisksLosesNothingSilently() {
    pipeline.listBrokers().forEach(broker -> broker.getDisk().takeBackup());
    pipeline.saveMessages(KEY, "a");

    pipeline.restoreDisks();

    boolean isHealthy =
        pipeline.awaitResult(pipeline.getAdmin().getClusterStatus(false)).shards().isEmpty();
    assertThat(!isHealthy || pipeline.getStats(INPUT).ready() == 1).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A shard cannot tell a lost reply from a crash",
      withExceptions = AssertionError.class)
  void receiveWhoseReplyIsLostUsesNoAttempt() {
    pipeline.saveMessages(KEY, "a");

    // The gateway has received the lease, and its caller never does.
    pipeline.awaitResult(requests.receive(INPUT, LONG_POLL));
    pipeline.runForMs(2 * Pipeline.LEASE_MS);

    assertThat(pipeline.getStats(INPUT).failedAttemptTotal()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "The destination numbers a message",
      withExceptions = AssertionError.class)
  void outputInTheOutboxOfABackupKeepsItsId() {
    pipeline.saveMessages(KEY, "a");
    Delivery input = pipeline.awaitResult(requests.receive(INPUT, LONG_POLL)).get(0);
    long heldUntilMs = pipeline.getCluster().getScheduler().getNowMs() + 8000;
    pipeline
        .getNetwork()
        .holdRequests(
            body ->
                body.getType() == RequestType.STORE_RECORDS
                    && pipeline.getCluster().getScheduler().getNowMs() < heldUntilMs,
            8000);
    requests.commit(input.lease(), StateChange.KEEP, List.of(Message.of(OUTPUT, KEY, new byte[1])));
    pipeline.runForMs(200);
    pipeline.awaitResult(pipeline.getCluster().createBackup());
    String originalId = receiveOutputId(pipeline);

    Pipeline copy = pipeline.startEmptyCopy(3);
    copy.awaitResult(copy.getCluster().restoreBackup(""));

    assertThat(receiveOutputId(copy)).isEqualTo(originalId);
  }

  @Test
  @ExpectedToFail(
      value = "A backup cannot know of a later revocation",
      withExceptions = AssertionError.class)
  void revokedTokenStaysRevokedAfterARestore() {
    AdminClient admin = pipeline.getAdmin();
    pipeline.awaitResult(
        admin.createToken("worker", List.of(new TokenGrant("", true, true, false))));
    pipeline.awaitResult(pipeline.getCluster().createBackup());
    pipeline.awaitResult(admin.revokeToken("worker"));

    Pipeline copy = pipeline.startEmptyCopy(3);
    copy.awaitResult(copy.getCluster().restoreBackup(""));

    assertThat(copy.awaitResult(copy.getAdmin().listTokens())).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A session stores no digest of its sends",
      withExceptions = AssertionError.class)
  void otherMessageUnderAStoredSequenceIsRefused() {
    ProducerSession session = pipeline.awaitResult(requests.openProducer("ledger"));
    pipeline.awaitResult(
        requests.send(session.id(), session.epoch(), 1, List.of(Pipeline.createMessage(KEY, "a"))));

    assertThat(
            pipeline.awaitErrorCode(
                requests.send(
                    session.id(), session.epoch(), 1, List.of(Pipeline.createMessage(KEY, "b")))))
        .isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "Nothing compares the rows of replicas",
      withExceptions = AssertionError.class)
  void replicaThatHasSilentlyLostARowIsRepaired() {
    pipeline.saveMessages(KEY, "a");
    pipeline.verifyEffects(Map.of(KEY, "a"));
    SimulatedBroker follower = pipeline.listReplicas(INPUT).get(1);
    CheckpointBatch batch = new CheckpointBatch();
    batch.deleteRange(
        RowKeys.encodeBound(Tables.STATE, 0), RowKeys.encodeBound(Tables.STATE, RouteKeys.END_KEY));
    follower.getDisk().getStore().write(batch);
    follower.getDisk().getStore().flush();
    pipeline.runForMs(60_000);

    pipeline.transferLeadership(pipeline.findShard(INPUT).shardId(), follower);

    assertThat(pipeline.readState(INPUT, KEY)).isEqualTo("a");
  }

  @Test
  @ExpectedToFail(value = "The probe reserves nothing", withExceptions = AssertionError.class)
  void onlyOneOfThreeBrokersIsSafeToStop() {
    pipeline.runForMs(10_000);

    assertThat(pipeline.listBrokers())
        .map(
            broker ->
                pipeline.awaitResult(
                    broker.findBroker().getControlAgent().getProbes().checkSafeToStop()))
        .filteredOn(Optional::isEmpty)
        .hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "The brokers sign their own S3 requests",
      withExceptions = AssertionError.class)
  void secretAccessKeyDoesNotCrossAConnectionWithoutTls() {
    List<String> sentKeys = new ArrayList<>();
    pipeline
        .getNetwork()
        .setRequestListener(
            request -> {
              if (ProtobufRequest.unwrapRequest(request.body())
                  .toByteString()
                  .toStringUtf8()
                  .contains("the-secret")) {
                sentKeys.add("the-secret");
              }
            });
    BackupLocation location =
        new BackupLocation(
            "s3://backups",
            new BackupLocation.S3Access("http://127.0.0.1:1", "test", "id", "the-secret", ""));

    pipeline.awaitResult(pipeline.getAdmin().createBackup(location, 0, progress -> {}));

    assertThat(sentKeys).isEmpty();
  }

  private static String receiveOutputId(Pipeline target) {
    return target
        .awaitResult(target.startApplication().getRequests().receive(OUTPUT, LONG_POLL))
        .get(0)
        .messageId();
  }
}
