package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.PREPARES;
import static dev.tiller.queue.TestCluster.TRACKING;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestWorker.createCommit;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.TransferHeader;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A source and a destination shard, and commits that are large enough to be prepared. */
abstract class PreparedCommitFixture {
  static final String BODY = "x".repeat(2 * PREPARES.minSavedBytes());
  static final OutgoingMessage OUTPUT = createMessage(BILLING, "b", BODY);
  static final OutgoingMessage OTHER_OUTPUT = createMessage(BILLING, "c", BODY + "2");

  /** Separates the two outputs. */
  static final long SPLIT_KEY = Math.max(OUTPUT.getRouteKey(), OTHER_OUTPUT.getRouteKey());

  static final int RETRY_TIME_MS = 500;

  final TestCluster cluster;
  final TestShard source;
  final TestShard destination;
  final TestWorker worker;

  PreparedCommitFixture() {
    this(new TestCluster());
  }

  PreparedCommitFixture(TestCluster cluster) {
    this.cluster = cluster;
    source = cluster.getShard(DISPATCH);
    destination = cluster.getShard(BILLING);
    worker = cluster.subscribeWorker(DISPATCH, 10);
  }

  @BeforeEach
  void loadRoutingTable() {
    worker.commit(leaseMessage("first", createMessage(TRACKING, "t", "small")).clearState());
    cluster.loop.advanceMs(RETRY_TIME_MS);
  }

  /** Sends and leases a message, and returns its commit with the state "s". */
  Commit.Builder leaseMessage(String key, OutgoingMessage... outputs) {
    cluster.sendMessages(DISPATCH, key, "input");
    return createCommit(worker.takeOnlyGrant(), outputs).setState(ByteString.copyFromUtf8("s"));
  }

  /** Uses a new subscription, so that it needs neither credit nor a reconnection. */
  Commit.Builder leaseInput(int queueId, String key, OutgoingMessage... outputs) {
    worker.getSubscription().disconnect();
    cluster.sendMessages(queueId, key, "input");
    TestWorker consumer = cluster.subscribeWorker(queueId, 1);
    consumer.getSubscription().disconnect();
    return createCommit(consumer.takeOnlyGrant(), outputs).setState(ByteString.copyFromUtf8("s"));
  }

  /** Collects the destination's requests from now on instead of delivering them. */
  List<Call> captureTransfers() {
    List<Call> calls = new ArrayList<>();
    destination.transferInterceptor = calls::add;
    return calls;
  }

  void deliverCall(Call call) {
    destination.service.onCall(call);
    cluster.loop.runUntilIdle();
  }

  /** Executes a copy of a captured request, whose sender gets no response. */
  RecordingCall deliverCopy(Call call) {
    return cluster.submitRequest(destination.range.start(), call.getBody(), TestPrincipal.BROKER);
  }

  static TransferHeader getHeader(Call transfer) {
    return ((TransferView) transfer.getBody()).header();
  }

  void restoreDestination() {
    destination.setReachable(true);
    cluster.loop.advanceMs(RETRY_TIME_MS);
  }

  List<String> drainOutputs() {
    return cluster.subscribeWorker(BILLING, 1).drainMessages();
  }

  String readState(String key) {
    return cluster.readState(DISPATCH, key).getFinalResponse().getState().getState().toStringUtf8();
  }

  RecordingCall submitAdminRequest(ShardAdminRequest.Builder request) {
    if (!request.hasCursor()) {
      request.getCursorBuilder().setRouteKey(RouteKeys.getQueueStart(DISPATCH));
    }
    return cluster.submitRequest(source.range.start(), Request.newBuilder().setShardAdmin(request));
  }
}
