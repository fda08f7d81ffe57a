package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.controller.metadata.InitialMetadata;
import dev.tiller.protocol.FeatureLevel;
import dev.tiller.protocol.wire.AgentRequest;
import dev.tiller.protocol.wire.ControllerRequest;
import dev.tiller.protocol.wire.CreateToken;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.GetClusterStatus;
import dev.tiller.protocol.wire.GetQueue;
import dev.tiller.protocol.wire.ListQueues;
import dev.tiller.protocol.wire.LookupQueue;
import dev.tiller.protocol.wire.PutQueue;
import dev.tiller.protocol.wire.QueueChanges;
import dev.tiller.protocol.wire.QueueEntry;
import dev.tiller.protocol.wire.QueuePage;
import dev.tiller.protocol.wire.RemoveBroker;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.Catalog;
import dev.tiller.shard.Principal;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueueCatalogTest {
  private static final ControlSettings SMALL_BOUNDS =
      new ControlSettings(
          500, 3000, 5000, 2, 2, 20, Long.MAX_VALUE, FeatureLevel.MAX, PlannerSettings.DEFAULT);
  private static final Principal BILLING_ADMIN =
      new TestPrincipal("billing", false, (right, queue) -> queue.startsWith("billing"));

  private final FakeCluster cluster = FakeCluster.startCluster(SMALL_BOUNDS, 3, 1);

  @Test
  void longBackoffRaisesOnlyTheDefaultMaximumOfANewQueue() {
    QueueChanges.Builder changes = QueueChanges.newBuilder().setRetryBackoffMs(3_600_000);
    cluster.createQueue("existing");

    assertThat(
            cluster
                .executeRequest(FakeCluster.createPutRequest("new", changes))
                .getQueue()
                .getQueue()
                .getSettings()
                .getMaxRetryBackoffMs())
        .isEqualTo(3_600_000);
    assertThat(
            cluster
                .callController(FakeCluster.createPutRequest("existing", changes))
                .getFailure()
                .getDetail())
        .contains("max_retry_backoff_ms");
  }

  @Test
  void everyBrokerFindsAQueueDirectlyAfterItsCreation() {
    int queueId = cluster.createQueue("orders");

    for (FakeBroker broker : cluster.brokers) {
      assertThat(cluster.lookUpQueue(broker, "orders").getQueue().getQueueId()).isEqualTo(queueId);
      assertThat(cluster.lookUpQueue(broker, "orders").getQueue().hasSettings()).isFalse();
      assertThat(cluster.lookUpQueue(broker, "absent").getFailure().getCode())
          .isEqualTo(FailureCode.QUEUE_NOT_FOUND);
    }
  }

  @Test
  void cacheOnlyLookupAnswersAtOnceAndRefreshesTheCache() {
    int queueId = cluster.createQueue("orders");
    FakeBroker broker = cluster.getBroker(2);
    Request.Builder request =
        Request.newBuilder()
            .setLookupQueue(LookupQueue.newBuilder().setName("orders").setCacheOnly(true));

    Response first = cluster.awaitResponse(cluster.startCall(broker, request, TestPrincipal.ADMIN));
    cluster.loop.runUntilIdle();
    Response second =
        cluster.awaitResponse(cluster.startCall(broker, request, TestPrincipal.ADMIN));

    assertThat(first.getFailure().getCode()).isEqualTo(FailureCode.QUEUE_NOT_FOUND);
    assertThat(second.getQueue().getQueueId()).isEqualTo(queueId);
  }

  @Test
  void catalogMissRefreshesTheCacheWithoutAHeartbeat() {
    int queueId = cluster.createQueue("orders");
    Catalog catalog = cluster.getBroker(2).agent.getCatalog();

    assertThat(catalog.findQueue(queueId)).isNull();
    assertThat(catalog.isDeleted(queueId)).isFalse();
    cluster.loop.runUntilIdle();
    assertThat(catalog.findQueue(queueId)).isNotNull();
  }

  @Test
  void deletionIsInEffectOnEveryBrokerWhenItIsAnswered() {
    int oldId = cluster.createQueue("orders");
    cluster.loop.advanceMs(1000);
    long deletionCount = cluster.getBroker(2).agent.getCatalog().getDeletionCount();
    cluster.executeRequest(FakeCluster.createDeleteRequest("orders", oldId));

    assertThat(cluster.brokers).allMatch(broker -> broker.agent.getCatalog().isDeleted(oldId));
    assertThat(cluster.getBroker(2).agent.getCatalog().getDeletionCount())
        .isNotEqualTo(deletionCount);
  }

  @Test
  void delayedDeletionSparesALaterQueueOfTheSameName() {
    int oldId = cluster.createQueue("orders");
    cluster.executeRequest(FakeCluster.createDeleteRequest("orders", oldId));
    int newId = cluster.createQueue("orders");
    cluster.executeRequest(FakeCluster.createDeleteRequest("orders", oldId));

    assertThat(cluster.lookUpQueue(cluster.getBroker(3), "orders").getQueue().getQueueId())
        .isEqualTo(newId)
        .isNotEqualTo(oldId);
  }

  @Test
  void uncommittedQueueReachesNeitherItsCreatorNorABroker() {
    cluster.controllerStore.setCommitsPaused(true);
    RecordingCall call =
        cluster.startControllerCall(
            FakeCluster.createPutRequest("orders", QueueChanges.newBuilder()), TestPrincipal.ADMIN);
    cluster.loop.advanceMs(2000);
    assertThat(call.isEnded()).isFalse();

    cluster.setLeader(cluster.shards.get(0), 2);
    assertThat(cluster.lookUpQueue(cluster.getBroker(3), "orders").getFailure().getCode())
        .isEqualTo(FailureCode.QUEUE_NOT_FOUND);
  }

  @Test
  void restartedBrokerServesItsCacheButDeniesNothingWithoutTheController() {
    int queueId = cluster.createQueue("orders");
    cluster.loop.advanceMs(6000);
    cluster.brokers.forEach(FakeBroker::killProcess);
    FakeBroker broker = cluster.getBroker(2);
    broker.startProcess();

    assertThat(cluster.lookUpQueue(broker, "orders").getQueue().getQueueId()).isEqualTo(queueId);
    assertThat(cluster.lookUpQueue(broker, "absent").getFailure().getCode())
        .isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(broker.agent.getRouting().getShardsCount()).isEqualTo(10);
  }

  @Test
  void brokerThatMissedDiscardedTombstonesStillLearnsTheDeletions() {
    List<Integer> queueIds =
        IntStream.range(0, 8).mapToObj(index -> cluster.createQueue("queue" + index)).toList();
    cluster.loop.advanceMs(6000);
    FakeBroker broker = cluster.getBroker(3);
    broker.killProcess();
    for (int index = 0; index < 6; index++) {
      cluster.executeRequest(FakeCluster.createDeleteRequest("queue" + index, queueIds.get(index)));
    }
    cluster.setLeader(cluster.shards.get(0), 2);
    broker.startProcess();
    cluster.loop.advanceMs(2000);

    Catalog catalog = broker.agent.getCatalog();
    assertThat(queueIds.subList(0, 6)).allMatch(catalog::isDeleted);
    assertThat(queueIds.subList(6, 8)).allMatch(queueId -> catalog.findQueue(queueId) != null);
  }

  @Test
  void queueCanBeCreatedAfterRemovalsOfBrokersHaveDiscardedATombstone() {
    cluster.addBrokers(SMALL_BOUNDS.maxTombstoneCount() + 1);
    cluster.loop.advanceMs(5000);
    for (int brokerId = 4; brokerId <= cluster.brokers.size(); brokerId++) {
      cluster.executeRequest(FakeCluster.createDrainRequest(brokerId));
    }
    cluster.loop.advanceMs(60_000);
    for (int brokerId = 4; brokerId <= cluster.brokers.size(); brokerId++) {
      cluster.executeRequest(
          ControllerRequest.newBuilder()
              .setRemoveBroker(RemoveBroker.newBuilder().setBrokerId(brokerId)));
    }

    assertThat(putQueue("orders", QueueChanges.newBuilder()).getFailure().getCode())
        .isEqualTo(FailureCode.UNAVAILABLE);
    cluster.loop.advanceMs(1000);

    assertThat(
            putQueue("orders", QueueChanges.newBuilder()).getController().getQueue().getCreated())
        .isTrue();
  }

  @Test
  void updateKeepsTheSettingsThatItDoesNotName() {
    putQueue("orders", QueueChanges.newBuilder().setLeaseMs(5000));
    QueueEntry entry =
        putQueue("orders", QueueChanges.newBuilder().setMaxAttempts(0)).getController().getQueue();

    assertThat(entry.getCreated()).isFalse();
    assertThat(entry.getQueue().getSettings())
        .isEqualTo(
            InitialMetadata.DEFAULT_QUEUE_SETTINGS.toBuilder()
                .setLeaseMs(5000)
                .setMaxAttempts(0)
                .build());
  }

  @Test
  void createModeAcceptsARetryAndUpdateModeNeedsTheQueue() {
    ControllerRequest.Builder request =
        FakeCluster.createPutRequest("orders", QueueChanges.newBuilder().setLeaseMs(5000));
    request.getPutQueueBuilder().setMode(PutQueue.Mode.UPDATE);
    assertThat(cluster.callController(request).getFailure().getCode())
        .isEqualTo(FailureCode.QUEUE_NOT_FOUND);

    request.getPutQueueBuilder().setMode(PutQueue.Mode.CREATE);
    assertThat(cluster.executeRequest(request).getQueue().getCreated()).isTrue();
    assertThat(cluster.executeRequest(request).getQueue().getCreated()).isFalse();
    request.getPutQueueBuilder().getChangesBuilder().setLeaseMs(6000);
    assertThat(cluster.callController(request).getFailure().getCode())
        .isEqualTo(FailureCode.CONFLICT);
  }

  @Test
  void refusesInvalidSettingsAndCreatesNothing() {
    assertThat(putQueue("a b", QueueChanges.newBuilder()).getFailure().getDetail())
        .contains("queue name");
    assertThat(putQueue("a", QueueChanges.newBuilder().setLeaseMs(99)).getFailure().getDetail())
        .contains("lease_ms is 99");
    assertThat(putQueue("a", QueueChanges.newBuilder().setMaxHoldMs(1000)).getFailure().getDetail())
        .contains("max_hold_ms");
    assertThat(putQueue("a", QueueChanges.newBuilder().setMaxAttempts(-1)).getFailure().getDetail())
        .contains("max_attempts");
    assertThat(
            putQueue("a", QueueChanges.newBuilder().setDeadLetterQueue("a"))
                .getFailure()
                .getDetail())
        .contains("its own");
    assertThat(
            putQueue("a", QueueChanges.newBuilder().setDeadLetterQueue("b")).getFailure().getCode())
        .isEqualTo(FailureCode.QUEUE_NOT_FOUND);
    assertThat(cluster.getStatus().getQueueCount()).isEqualTo(1);
  }

  @Test
  void refusesQueuesBeyondTheLimit() {
    IntStream.range(1, SMALL_BOUNDS.maxQueueCount())
        .forEach(index -> cluster.createQueue("queue" + index));

    assertThat(putQueue("surplus", QueueChanges.newBuilder()).getFailure().getCode())
        .isEqualTo(FailureCode.QUOTA_EXCEEDED);
  }

  @Test
  void deadLetterQueueCannotBeDeletedWhileItIsInUse() {
    ControllerRequest.Builder deletion =
        FakeCluster.createDeleteRequest("failed", cluster.createQueue("failed"));
    putQueue("orders", QueueChanges.newBuilder().setDeadLetterQueue("failed"));
    cluster.setLeader(cluster.shards.get(0), 2);

    assertThat(cluster.callController(deletion).getFailure().getDetail())
        .contains("dead-letter queue of \"orders\"");
    assertThat(
            cluster
                .callController(
                    FakeCluster.createDeleteRequest(
                        Catalog.SYSTEM_DEAD_LETTER_QUEUE, Catalog.SYSTEM_DEAD_LETTER_QUEUE_ID))
                .getFailure()
                .getCode())
        .isEqualTo(FailureCode.CONFLICT);
    putQueue("orders", QueueChanges.newBuilder().setDeadLetterQueue(""));
    assertThat(cluster.callController(deletion).hasFailure()).isFalse();
  }

  @Test
  void listsMatchingQueuesInPages() {
    List.of("eu.Billing", "eu.billing2", "eu.rebill", "eu.dispatch", "us.billing")
        .forEach(cluster::createQueue);
    ListQueues.Builder request =
        ListQueues.newBuilder().setNamePrefix("eu.").setNameContains("BILL").setPageSize(2);

    QueuePage firstPage = listQueues(request, TestPrincipal.ADMIN);
    QueuePage lastPage =
        listQueues(request.setPageAfter(firstPage.getNextPageAfter()), TestPrincipal.ADMIN);

    assertThat(getNames(firstPage)).containsExactly("eu.Billing", "eu.billing2");
    assertThat(getNames(lastPage)).containsExactly("eu.rebill");
    assertThat(firstPage.getMatchCount()).isEqualTo(3);
    assertThat(lastPage.hasMatchCount()).isFalse();
    assertThat(lastPage.getNextPageAfter()).isEmpty();
  }

  @Test
  void listingAllPagesVisitsEachQueueAtMostThreeTimes() {
    List<String> names = IntStream.range(10, 28).mapToObj(number -> "q" + number).toList();
    names.forEach(cluster::createQueue);
    List<String> visitedNames = new ArrayList<>();
    Principal principal =
        new TestPrincipal("lister", false, (right, name) -> visitedNames.add(name));
    ListQueues.Builder request = ListQueues.newBuilder().setNamePrefix("q").setPageSize(2);
    List<String> listedNames = new ArrayList<>();

    do {
      QueuePage page = listQueues(request, principal);
      listedNames.addAll(getNames(page));
      request.setPageAfter(page.getNextPageAfter());
    } while (!request.getPageAfter().isEmpty());

    assertThat(listedNames).isEqualTo(names);
    assertThat(visitedNames.size()).isLessThanOrEqualTo(3 * names.size());
  }

  @Test
  void cursorBeforeThePrefixListsFromThePrefix() {
    List.of("a", "b", "eu", "eu.billing").forEach(cluster::createQueue);
    ListQueues.Builder request = ListQueues.newBuilder().setNamePrefix("eu");

    assertThat(getNames(listQueues(request.setPageAfter("a"), TestPrincipal.ADMIN)))
        .containsExactly("eu", "eu.billing");
    assertThat(getNames(listQueues(request.setPageAfter("eu"), TestPrincipal.ADMIN)))
        .containsExactly("eu.billing");
  }

  @Test
  void confinesAPrincipalToItsPrefix() {
    cluster.createQueue("billing");
    int dispatchId = cluster.createQueue("dispatch");

    assertThat(getNames(listQueues(ListQueues.newBuilder(), BILLING_ADMIN)))
        .containsExactly("billing");
    for (ControllerRequest.Builder request :
        List.of(
            FakeCluster.createPutRequest("dispatch", QueueChanges.newBuilder()),
            FakeCluster.createPutRequest(
                "billing", QueueChanges.newBuilder().setDeadLetterQueue("dispatch")),
            FakeCluster.createDeleteRequest("dispatch", dispatchId),
            FakeCluster.createDrainRequest(1),
            ControllerRequest.newBuilder().setGetQueue(GetQueue.newBuilder().setName("dispatch")),
            ControllerRequest.newBuilder()
                .setGetClusterStatus(GetClusterStatus.getDefaultInstance()),
            ControllerRequest.newBuilder().setCreateToken(CreateToken.getDefaultInstance()),
            ControllerRequest.newBuilder().setInternal(ByteString.EMPTY))) {
      Response response =
          cluster.awaitResponse(cluster.startControllerCall(request, BILLING_ADMIN));
      assertThat(response.getFailure().getCode())
          .as("%s", request)
          .isEqualTo(FailureCode.PERMISSION_DENIED);
    }
    for (Request.Builder request :
        List.of(
            Request.newBuilder().setLookupQueue(LookupQueue.newBuilder().setName("dispatch")),
            Request.newBuilder().setAgent(FakeCluster.createInitRequest(cluster.brokers, 3)),
            Request.newBuilder()
                .setAgent(AgentRequest.newBuilder().setInternal(ByteString.EMPTY)))) {
      Response response =
          cluster.awaitResponse(cluster.startCall(cluster.getBroker(2), request, BILLING_ADMIN));
      assertThat(response.getFailure().getCode())
          .as("%s", request)
          .isEqualTo(FailureCode.PERMISSION_DENIED);
    }
  }

  private Response putQueue(String name, QueueChanges.Builder changes) {
    return cluster.callController(FakeCluster.createPutRequest(name, changes));
  }

  private QueuePage listQueues(ListQueues.Builder request, Principal principal) {
    return cluster
        .awaitResponse(
            cluster.startControllerCall(
                ControllerRequest.newBuilder().setListQueues(request), principal))
        .getController()
        .getQueuePage();
  }

  private static List<String> getNames(QueuePage page) {
    return page.getQueuesList().stream().map(entry -> entry.getQueue().getName()).toList();
  }
}
