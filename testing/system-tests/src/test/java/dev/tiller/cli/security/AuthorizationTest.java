package dev.tiller.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ErrorCode;
import dev.tiller.client.LowLevelClient;
import dev.tiller.client.Message;
import dev.tiller.client.NamedProducer;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BackupLocation;
import dev.tiller.client.admin.BrokerDescription;
import dev.tiller.client.admin.ClusterOptions;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueInfo;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueOrder;
import dev.tiller.client.admin.QueueQuery;
import dev.tiller.client.admin.RankedQueue;
import dev.tiller.client.admin.RankingQuery;
import dev.tiller.client.admin.RestoreOptions;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.client.admin.TopicAdmin;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@UsesSecuredCluster
class AuthorizationTest {
  private static final ReceiveOptions WAITING =
      ReceiveOptions.DEFAULT.withWaitTime(Duration.ofSeconds(20));

  private final String queue = "team-" + UUID.randomUUID();
  private final String otherQueue = "other-" + queue;
  private final Message message = Message.of(queue, "key", new byte[1]);
  private final TokenGrant sendGrant = new TokenGrant(queue, true, false, false);
  private final TokenGrant consumeGrant = new TokenGrant(queue, false, true, false);
  private final SecuredCluster secured;
  private final TillerClient root;

  AuthorizationTest(SecuredCluster secured) {
    this.secured = secured;
    root = secured.root();
    root.getAdminClient().createQueue(queue, QueueOptions.DEFAULT).join();
    root.getAdminClient().createQueue(otherQueue, QueueOptions.DEFAULT).join();
    try (Producer producer = root.openProducer()) {
      producer.send(message).join();
    }
  }

  @Test
  void sendNeedsSendRightOnItsQueue() {
    try (TillerClient consumer = secured.connectClient(consumeGrant);
        TillerClient sender = secured.connectClient(sendGrant)) {
      assertDenied(consumer.openProducer().send(message));
      assertDenied(consumer.openProducerAsync(queue));
      Producer anonymous = sender.openProducer();
      assertDenied(anonymous.send(otherQueue, "key", new byte[1]));
      anonymous.send(message).join();
      assertDenied(sender.openProducer(queue).send(otherQueue, "key", new byte[1]));
      sender.openProducer(queue).send(message).join();
    }
    assertThat(countStoredMessages(queue)).isEqualTo(3);
    assertThat(countStoredMessages(otherQueue)).isZero();
  }

  @Test
  void topicNeedsRightsOnItselfAndASubscriptionOnItsQueue() {
    String topic = queue;
    TokenGrant queueAdminGrant = new TokenGrant(otherQueue, false, false, true);
    root.getAdminClient().getTopicAdmin().putTopic(topic).join();
    try (TillerClient sender = secured.connectClient(sendGrant);
        TillerClient consumer = secured.connectClient(consumeGrant);
        TillerClient queueAdmin = secured.connectClient(queueAdminGrant);
        TillerClient subscriber = secured.connectClient(consumeGrant, queueAdminGrant)) {
      TopicAdmin senderTopics = sender.getAdminClient().getTopicAdmin();
      assertDenied(senderTopics.putTopic(topic));
      assertDenied(senderTopics.deleteTopic(topic));
      assertDenied(consumer.getAdminClient().getTopicAdmin().putSubscription(topic, otherQueue));
      assertDenied(queueAdmin.getAdminClient().getTopicAdmin().putSubscription(topic, otherQueue));
      subscriber.getAdminClient().getTopicAdmin().putSubscription(topic, otherQueue).join();

      Message event = Message.toTopic(topic, "key", new byte[1]);
      assertDenied(consumer.sendIdempotent(event, "event"));
      assertDenied(consumer.sendIdempotent(message, "event"));
      sender.sendIdempotent(event, "event").join();
      sender.openProducer().send(event).join();

      assertThat(senderTopics.getTopic(topic).join().subscriptions()).isEmpty();
      assertThat(
              queueAdmin.getAdminClient().getTopicAdmin().listTopics("", null, 10).join().items())
          .isEmpty();
      assertDenied(senderTopics.deleteSubscription(topic, otherQueue));
      queueAdmin.getAdminClient().getTopicAdmin().deleteSubscription(topic, otherQueue).join();
    }
    assertThat(countStoredMessages(otherQueue)).isEqualTo(2);
  }

  @Test
  void receiveAndStateNeedConsumeRight() {
    try (TillerClient sender = secured.connectClient(sendGrant)) {
      assertDenied(sender.getLowLevelClient().receive(queue, WAITING));
      assertDenied(sender.getLowLevelClient().readState(queue, "key"));
      CompletableFuture<ReceivedMessage> handled = new CompletableFuture<>();
      sender
          .newWorker(queue)
          .onError(handled::completeExceptionally)
          .start((received, transaction) -> handled.complete(received));
      assertDenied(handled);
    }
  }

  @Test
  void commitNeedsSendRightOnItsOutputs() {
    try (TillerClient consumer = secured.connectClient(consumeGrant)) {
      LowLevelClient operations = consumer.getLowLevelClient();
      String lease = operations.receive(queue, WAITING).join().get(0).lease();
      assertDenied(
          operations.commit(
              lease, StateChange.KEEP, List.of(Message.of(otherQueue, "key", new byte[1]))));
      assertThat(operations.commit(lease, StateChange.KEEP, List.of()).join().duplicate())
          .isFalse();
    }
    assertThat(countStoredMessages(otherQueue)).isZero();
  }

  @Test
  void principalCannotUseAnothersLease() {
    try (TillerClient holder = secured.connectClient(consumeGrant);
        TillerClient other = secured.connectClient(consumeGrant)) {
      String lease = holder.getLowLevelClient().receive(queue, WAITING).join().get(0).lease();
      LowLevelClient operations = other.getLowLevelClient();
      for (CompletableFuture<?> operation :
          List.of(
              operations.renew(lease, Duration.ofMillis(100)),
              operations.nack(lease, null, ""),
              operations.commit(lease, StateChange.KEEP, List.of()))) {
        assertThat(Refusals.awaitRefusal(operation))
            .hasMessageContaining("belongs to another principal");
      }
      assertThat(
              holder
                  .getLowLevelClient()
                  .commit(lease, StateChange.KEEP, List.of())
                  .join()
                  .duplicate())
          .isFalse();
    }
  }

  @Test
  void principalCannotFenceOrUseAnothersProducer() {
    try (TillerClient owner = secured.connectClient(sendGrant);
        TillerClient other = secured.connectClient(sendGrant)) {
      NamedProducer producer = owner.openProducer(queue);
      assertDenied(other.openProducerAsync(queue));
      assertDenied(other.getLowLevelClient().send(queue, producer.getEpoch(), 1, List.of(message)));
      assertDenied(
          other.getAdminClient().getProducerAdmin().deleteProducer(queue, producer.getEpoch()));
      assertThat(producer.send(1, message).join().duplicate()).isFalse();
    }
  }

  @Test
  void queueAdministrationNeedsAdminRight() {
    String head =
        root.getAdminClient().getMessageAdmin().describeKey(queue, "key").join().headReference();
    try (TillerClient client = secured.connectClient(sendGrant, consumeGrant)) {
      AdminClient admin = client.getAdminClient();
      MessageAdmin messages = admin.getMessageAdmin();
      assertDenied(admin.createQueue(queue + "-new", QueueOptions.DEFAULT));
      assertDenied(admin.updateQueue(queue, QueueOptions.DEFAULT.withMaxAttempts(1)));
      assertDenied(admin.deleteQueue(queue));
      assertDenied(messages.peekMessages(queue, null, 1));
      assertDenied(messages.listKeys(queue, false, 1));
      assertDenied(messages.describeKey(queue, "key"));
      assertDenied(messages.retryHead(head));
      assertDenied(messages.discardHead(head));
      assertDenied(messages.purgeQueue(queue, count -> {}));
      assertThat(messages.getQueueStats(queue).join().ready()).isEqualTo(1);
    }
  }

  @Test
  void readRightInspectsButChangesNothing() {
    try (TillerClient client =
            secured.connectClient(new TokenGrant("", false, false, false, true));
        TillerClient outsider =
            secured.connectClient(
                sendGrant, new TokenGrant(otherQueue, false, false, false, true))) {
      AdminClient admin = client.getAdminClient();
      MessageAdmin messages = admin.getMessageAdmin();
      assertThat(admin.getClusterStatus(false).join().brokers()).isNotEmpty();
      assertThat(messages.peekMessages(queue, null, 1).join()).hasSize(1);
      assertThat(messages.listStates(queue, null, 1).join().items()).isEmpty();
      assertThat(client.getLowLevelClient().readState(queue, "key").join()).isEmpty();

      assertDenied(messages.discardHead(messages.describeKey(queue, "key").join().headReference()));
      assertDenied(messages.purgeQueue(queue, count -> {}));
      assertDenied(messages.redriveMessages(queue, otherQueue, 1, count -> {}));
      assertDenied(admin.deleteQueue(queue));
      assertDenied(admin.updateQueue(queue, QueueOptions.DEFAULT));
      assertDenied(admin.drainBroker(1));
      assertDenied(admin.listTokens());
      assertDenied(client.openProducer().send(message));
      assertDenied(client.getLowLevelClient().receive(queue, WAITING));
      assertDenied(outsider.getAdminClient().getMessageAdmin().listStates(queue, null, 1));
      assertDenied(outsider.getAdminClient().getClusterStatus(false));
    }
  }

  @Test
  void adminRightCoversOnlyItsPrefix() {
    try (TillerClient client = secured.connectClient(new TokenGrant(queue, false, false, true))) {
      AdminClient admin = client.getAdminClient();
      assertDenied(admin.getQueue(otherQueue));
      assertDenied(admin.getMessageAdmin().getQueueStats(otherQueue));
      assertDenied(admin.getMessageAdmin().listWorkers(otherQueue));
      root.openProducer().send(otherQueue, "key", new byte[1]).join();
      assertThat(
              admin
                  .getMessageAdmin()
                  .rankQueues(new RankingQuery(QueueOrder.RATE, RankingQuery.MAX_COUNT))
                  .join()
                  .queues())
          .extracting(RankedQueue::name)
          .containsExactly(queue);
      assertDenied(admin.updateQueue(queue, QueueOptions.DEFAULT.withDeadLetterQueue(otherQueue)));
      assertDenied(admin.getMessageAdmin().redriveMessages(queue, otherQueue, 1, count -> {}));
      assertThat(admin.listQueues(new QueueQuery("", "", "", 100)).join().queues())
          .map(QueueInfo::name)
          .containsExactly(queue);
      admin.deleteQueue(queue).join();
    }
  }

  @Test
  void backupNeedsAdminRightOnAllQueues(@TempDir Path directory) {
    BackupLocation location = BackupLocation.ofDirectory(directory.toString());
    try (TillerClient client =
        secured.connectClient(
            new TokenGrant(queue, false, false, true),
            new TokenGrant("", true, true, false, true))) {
      client.getAdminClient().getClusterStatus(false).join();

      assertDenied(client.getAdminClient().createBackup(location, 0, progress -> {}));
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void clusterAdministrationNeedsAdminRightOnAllQueues() {
    String address = secured.cluster().getBroker(0).getAddress();
    BrokerDescription broker = root.getAdminClient().describeBroker(address).join();
    try (TillerClient client =
        secured.connectClient(
            new TokenGrant(queue, false, false, true), new TokenGrant("", true, true, false))) {
      AdminClient admin = client.getAdminClient();
      assertDenied(admin.initCluster(List.of(address), ClusterOptions.DEFAULT));
      assertDenied(
          admin.restoreCluster(
              List.of(address),
              RestoreOptions.of(BackupLocation.ofDirectory("/backups")),
              progress -> {}));
      assertDenied(admin.getClusterStatus(false));
      assertDenied(admin.setControllerReplicaCount(1));
      assertDenied(admin.setBalancingEnabled(false));
      assertDenied(admin.splitShard(1));
      assertDenied(admin.moveReplica(1, 1, 2));
      assertDenied(admin.transferLeader(1, 2));
      assertDenied(admin.describeBroker(address));
      assertDenied(admin.drainBroker(1));
      assertDenied(admin.cancelDrain(1));
      assertDenied(admin.removeBroker(1));
      assertDenied(admin.vouchForDisk(broker, List.of()));
      assertDenied(admin.createToken("denied", List.of(sendGrant)));
      assertDenied(admin.revokeToken("denied"));
      assertDenied(admin.listTokens());
      assertDenied(admin.getProducerAdmin().listProducers(1));
      assertDenied(admin.getProducerAdmin().describeProducer(queue));
    }
  }

  private long countStoredMessages(String name) {
    return root.getAdminClient().getMessageAdmin().getQueueStats(name).join().storedTotal();
  }

  private static void assertDenied(CompletableFuture<?> operation) {
    assertThat(Refusals.awaitRefusal(operation).getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
  }
}
