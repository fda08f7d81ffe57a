package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestWorker.createCommit;
import static dev.tiller.queue.TestWorker.getBodies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.ShardAdminResponse;
import dev.tiller.queue.runtime.Tables;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagingTest {
  private static final int KEY_COUNT = 30;

  @Test
  void outputWaitsForTheReadOfItsKeyAlthoughTheScanOfItsQueueHasEnded() {
    TestCluster cluster = new TestCluster();
    cluster.sendToKeys(DISPATCH, "k", 6, 0);
    List<Grant> grants = cluster.subscribeWorker(DISPATCH, 6).takeGrants();

    commitInSuccessiveTasks(cluster, grants, 0);
    cluster.loop.runUntilIdle();

    assertThat(cluster.subscribeWorker(TestCluster.AUDIT, 1).drainMessages())
        .containsExactlyInAnyOrder("0", "1", "2", "3", "4", "5");
  }

  @Test
  void scanOfLeasesYieldsToRepeatedCommitsForALimitedTime() {
    int leaseCount = 4000;
    TestCluster cluster = new TestCluster();
    cluster.sendToKeys(DISPATCH, "k", leaseCount, 0);
    List<Grant> grants = cluster.subscribeWorker(DISPATCH, leaseCount).takeGrants();
    cluster.failOver(DISPATCH);
    TestShard shard = cluster.getShard(DISPATCH);
    shard.store.pauseReads(key -> key.table() == Tables.KEY);

    for (Grant grant : grants.subList(0, 100)) {
      shard.service.onCall(
          new RecordingCall(PackedForms.packCommit(createCommit(grant)), TestPrincipal.ADMIN));
    }
    cluster.loop.advanceMs(1200);
    assertThat(cluster.metrics.activeLeases.sum()).isBetween(1L, leaseCount / 2L);

    cluster.loop.advanceMs(1500);
    assertThat(cluster.metrics.activeLeases.sum()).isGreaterThan(leaseCount / 2L);
  }

  /** Each commit arrives before the reads of the previous one end. Two share an output key. */
  private static void commitInSuccessiveTasks(TestCluster cluster, List<Grant> grants, int index) {
    if (index + 1 < grants.size()) {
      cluster.loop.execute(() -> commitInSuccessiveTasks(cluster, grants, index + 1));
    }
    Commit.Builder commit =
        createCommit(
            grants.get(index),
            TestCluster.createMessage(TestCluster.AUDIT, "k" + index / 2, "" + index));
    cluster
        .getShard(DISPATCH)
        .service
        .onCall(new RecordingCall(PackedForms.packCommit(commit), TestPrincipal.ADMIN));
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000, 20_000, 1 << 20})
  void backlogBeyondMemoryIsDeliveredOnceInKeyOrderDespiteNacksAndFailovers(long memoryBytes) {
    TestCluster cluster = new TestCluster(TINY_SIZES, memoryBytes);
    Random random = new Random(memoryBytes);
    Map<String, List<String>> sent = new TreeMap<>();
    Map<String, List<String>> committed = new TreeMap<>();
    TestWorker worker = cluster.subscribeWorker(DISPATCH, 2);
    for (int step = 0; step < 1000; step++) {
      for (int count = 0; step < 100 && count < 4; count++) {
        String key = "k" + random.nextInt(KEY_COUNT);
        cluster.sendMessages(DISPATCH, key, step + "-" + count);
        sent.computeIfAbsent(key, unused -> new ArrayList<>()).add(step + "-" + count);
      }
      for (Grant grant : worker.takeGrants()) {
        handleGrant(worker, grant, random.nextInt(4) == 0, committed);
      }
      if (step % 37 == 0) {
        cluster.failOver(DISPATCH);
        cluster.getShard(DISPATCH).store.setInlineReads(random.nextBoolean());
        worker.takeGrants();
        worker.reconnect();
      }
      cluster.loop.advanceMs(50);
    }

    assertThat(committed).isEqualTo(sent);
    assertThat(cluster.metrics.spilledKeys.count()).isPositive();
    assertThat(cluster.getShard(DISPATCH).countRows(Tables.KEY)).isZero();
    assertThat(cluster.getShard(DISPATCH).countRows(Tables.MESSAGE)).isZero();
  }

  @Test
  void pagingContinuesAfterARedriveOfTheResidentKeys() {
    TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);
    cluster.sendToKeys(DISPATCH, "k", KEY_COUNT, 0);
    cluster.failOver(DISPATCH);
    ShardAdminRequest.Builder request = ShardAdminRequest.newBuilder();
    request.getRedriveMessagesBuilder().setTargetQueueId(TestCluster.BILLING);
    request.getCursorBuilder().setRouteKey(RouteKeys.getQueueStart(DISPATCH));
    int movedCount = 0;
    while (movedCount < KEY_COUNT / 2) {
      RecordingCall step = cluster.submitRequest(0, Request.newBuilder().setShardAdmin(request));
      cluster.loop.advanceMs(100);
      ShardAdminResponse response = step.getFinalResponse().getShardAdmin();
      movedCount += response.getRedriveProgress().getMovedCount();
      request.setCursor(response.getNextCursor());
    }

    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages())
        .hasSize(KEY_COUNT - movedCount);
  }

  @Test
  void residentKeysDoNotStarveASpilledKey() {
    TestCluster cluster = new TestCluster(TINY_SIZES, 1 << 20);
    for (int index = 0; index < TINY_SIZES.maxReadyKeys(); index++) {
      cluster.sendMessages(
          DISPATCH, "hot" + index, Collections.nCopies(50, "hot").toArray(String[]::new));
    }
    cluster.sendMessages(DISPATCH, "spilled", "spilled");

    assertThat(cluster.subscribeWorker(DISPATCH, 1).drainMessages().subList(0, 20))
        .contains("spilled");
  }

  private static void handleGrant(
      TestWorker worker, Grant grant, boolean fails, Map<String, List<String>> committed) {
    List<String> bodies =
        committed.computeIfAbsent(
            grant.getLease().getKey().toStringUtf8(), unused -> new ArrayList<>());
    assertThat(grant.getState().toStringUtf8()).isEqualTo(String.join(",", bodies));
    if (fails) {
      worker.nack(grant);
    } else {
      bodies.addAll(getBodies(List.of(grant)));
      Commit.Builder commit =
          createCommit(grant).setState(ByteString.copyFromUtf8(String.join(",", bodies)));
      assertThat(worker.commit(commit).getFinalResponse().hasCommit()).isTrue();
    }
    worker.addCredit(1);
  }
}
