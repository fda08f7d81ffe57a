package dev.tiller.cli.flood;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageOrBuilder;
import dev.tiller.client.TillerClient;
import dev.tiller.client.internal.lease.LeaseReference;
import dev.tiller.localcluster.Leaders;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ForwardedRequest;
import dev.tiller.protocol.packed.FrameItems;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.PositionIssuer;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.SubscriptionUpdate;
import dev.tiller.protocol.packed.TransferHeader;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.LeaseHandle;
import dev.tiller.protocol.wire.Nack;
import dev.tiller.protocol.wire.OpenSession;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.RankQueues;
import dev.tiller.protocol.wire.ReadState;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Send;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.protocol.wire.ShardAdminRequest;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.testsupport.PackedForms;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Requests of the binary protocol at their limits, for a broker that leads every shard. */
final class FramePayloads {
  /** Neither these nor their responses have a list. They are sent without arguments. */
  private static final List<String> SMALL_TYPES =
      List.of(
          """
          ping get_routing get_metrics lookup_queue close_session transfer
          agent.init_cluster agent.vouch_for_disk agent.describe_broker agent.internal
          agent.restore_cluster agent.create_backup
          controller.put_queue controller.get_queue controller.delete_queue controller.internal
          controller.get_cluster_status controller.drain_broker controller.remove_broker
          controller.configure_cluster controller.split_shard controller.move_replica
          controller.transfer_leader controller.create_token controller.get_token
          controller.revoke_token controller.list_tokens
          controller.put_quota controller.delete_quota controller.list_quotas controller.usage_report
          controller.add_token_secret controller.revoke_token_secret controller.change_move_task
          controller.upgrade_cluster controller.topic.put_topic controller.topic.get_topic
          controller.topic.delete_topic controller.topic.list_topics
          controller.topic.put_subscription controller.topic.delete_subscription
          shard_admin.describe_key shard_admin.resolve_key shard_admin.purge_queue
          shard_admin.list_producers shard_admin.describe_producer shard_admin.delete_producer
          shard_admin.redrive_messages log_catalog_version
          """
              .split("\\s+"));

  private static final int REQUESTS_PER_FRAME = 20;

  private final TillerClient client;
  private final LocalBroker leader;
  private final List<Flood.Payload> payloads = new ArrayList<>();
  private long workerCount;

  /** The target of the request that was created last. */
  private int shardId;

  private FramePayloads(TillerClient client, LocalBroker leader) {
    this.client = client;
    this.leader = leader;
  }

  static List<Flood.Payload> createPayloads(
      TillerClient client, FloodData data, LocalBroker leader, LocalBroker relay) {
    FramePayloads builder = new FramePayloads(client, leader);
    SMALL_TYPES.forEach(
        type -> builder.addFrame(builder.createRequest(type, FloodData.SINK), REQUESTS_PER_FRAME));
    builder.addWrites(data);
    builder.addSubscriptions();
    builder.addReads(relay);
    builder.addExpandingFrames();
    return builder.payloads;
  }

  /** Returns requests for the key, the queues and the producer of {@link BlockedWrites}. */
  static List<Flood.Payload> createWaitingPayloads(TillerClient client, LocalBroker leader) {
    FramePayloads builder = new FramePayloads(client, leader);
    BlockedWrites.QUEUES.forEach(builder::addWaitingQueueRequests);
    builder.addWaitingProducerRequests();
    return builder.payloads;
  }

  /** Returns the path of each alternative of the {@code body} fields within {@code type}. */
  static Stream<String> listTypes(Descriptor type) {
    return findBody(type).orElseThrow().getFields().stream()
        .flatMap(
            field ->
                hasSubtypes(field)
                    ? listTypes(field.getMessageType()).map(name -> field.getName() + "." + name)
                    : Stream.of(field.getName()));
  }

  static byte[] encodeFrame(ByteString content) {
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + content.size()).putInt(content.size());
    content.copyTo(frame);
    return frame.array();
  }

  /** A client's transfers are all refused alike. */
  private static boolean hasSubtypes(FieldDescriptor field) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && !field.getName().equals("transfer")
        && findBody(field.getMessageType()).isPresent();
  }

  private static Optional<OneofDescriptor> findBody(Descriptor type) {
    return type.getOneofs().stream().filter(oneof -> oneof.getName().equals("body")).findAny();
  }

  private static String getType(MessageOrBuilder request) {
    FieldDescriptor field =
        request.getOneofFieldDescriptor(findBody(request.getDescriptorForType()).orElseThrow());
    return field.getName()
        + (hasSubtypes(field) ? "." + getType((Message) request.getField(field)) : "");
  }

  private static Message setType(Message.Builder request, List<String> path) {
    FieldDescriptor field = request.getDescriptorForType().findFieldByName(path.get(0));
    Object body =
        path.size() == 1
            ? request.getField(field)
            : setType(request.newBuilderForField(field), path.subList(1, path.size()));
    return request.setField(field, body).build();
  }

  private void addWrites(FloodData data) {
    OutgoingMessage.Builder message =
        OutgoingMessage.newBuilder().setRouteKey(getQueueStart(FloodData.SINK));
    ByteString body = ByteString.copyFrom(new byte[Limits.MAX_BODY_BYTES]);
    List<OutgoingMessage> largeMessages =
        Collections.nCopies(15, message.clone().setBody(body).build());
    addSend(Collections.nCopies(Limits.MAX_MESSAGES_PER_SEND, message.build()));
    addTransfer(message.build());
    FloodData.HEADERS.forEach(
        (name, value) -> message.addHeadersBuilder().setName(name).setValue(value));
    for (List<OutgoingMessage> messages :
        List.of(
            largeMessages, Collections.nCopies(Limits.MAX_OUTPUTS_PER_COMMIT, message.build()))) {
      addSend(messages);
      LeaseHandle lease = LeaseReference.decodeText(data.createLease()).handle();
      Commit.Builder commit =
          Commit.newBuilder()
              .setLease(lease)
              .setMessageCount(1)
              .setState(body.substring(0, Limits.MAX_STATE_BYTES))
              .addAllOutputs(messages);
      addPackedFrame(lease.getRouteKey(), PackedForms.packCommit(commit), 1);
    }
    LeaseHandle lease = LeaseReference.decodeText(data.createLease()).handle();
    Request.Builder request = createRequest(lease.getRouteKey());
    addFrame(request.setRenew(Renew.newBuilder().setLease(lease)), REQUESTS_PER_FRAME);
    String error = "e".repeat(Limits.MAX_BODY_BYTES);
    addFrame(request.setNack(Nack.newBuilder().setLease(lease).setIndex(1).setError(error)), 1);
    SessionId.Builder session = SessionId.newBuilder().setRouteKey(lease.getRouteKey());
    addFrame(
        request.setOpenSession(OpenSession.newBuilder().setSession(session)), REQUESTS_PER_FRAME);
  }

  private void addSend(List<OutgoingMessage> messages) {
    String name = "frames-" + payloads.size();
    long routeKey = RouteKeys.ofProducerName(name);
    Send.Builder send =
        Send.newBuilder()
            .setSession(SessionId.newBuilder().setRouteKey(routeKey).setName(name))
            .setEpoch(client.getLowLevelClient().openProducer(name).join().epoch())
            .setFirstSequence(1)
            .addAllMessages(messages);
    addPackedFrame(routeKey, PackedForms.packSend(send), 1);
  }

  private void addTransfer(OutgoingMessage message) {
    RecordView record = new RecordView(1, 0, MessageView.copyOf(message), null);
    TransferView transfer =
        new TransferView(
            new TransferHeader(0, 1, 0, 0, 0, false, PositionIssuer.UNKNOWN),
            Collections.nCopies(Limits.MAX_MESSAGES_PER_SEND, record));
    addPackedFrame(message.getRouteKey(), transfer, 1);
  }

  private void addSubscriptions() {
    Subscribe.Builder subscribe =
        Subscribe.newBuilder()
            .setCredit(Limits.MAX_CREDIT)
            .setMaxRunLength(Limits.MAX_RUN_LENGTH)
            .setLeaseMs(1000);
    for (String queue : FloodData.FILLED_QUEUES) {
      long routeKey = getQueueStart(queue);
      subscribe.clearQueueIds().addQueueIds(RouteKeys.getQueueId(routeKey));
      addFrame(createRequest(routeKey).setSubscribe(subscribe), REQUESTS_PER_FRAME);
    }
    long routeKey = getQueueStart(FloodData.SINK);
    subscribe
        .clearQueueIds()
        .addAllQueueIds(
            Collections.nCopies(Limits.MAX_QUEUES_PER_SUBSCRIPTION, RouteKeys.getQueueId(routeKey)))
        .setReconnecting(true);
    LongStream.range(0, Limits.MAX_CREDIT).forEach(subscribe::addHeldTokens);
    addFrame(createRequest(routeKey).setSubscribe(subscribe), 3);
    Request.Builder watch = createRequest(routeKey);
    watch.getWatchLeaderChangesBuilder();
    addFrame(watch, REQUESTS_PER_FRAME);
    SubscriptionUpdate update = new SubscriptionUpdate(0, 0, 0, 0, 0, false);
    addPackedFrame(routeKey, update, REQUESTS_PER_FRAME);
    addPackedFrame(routeKey, new ForwardedRequest(1, update), REQUESTS_PER_FRAME);
  }

  private void addReads(LocalBroker relay) {
    for (String queue : FloodData.FILLED_QUEUES) {
      addFrame(createRequest("shard_admin.peek_messages", queue), REQUESTS_PER_FRAME);
    }
    addFrame(createRequest("shard_admin.list_keys", FloodData.LARGE_KEYS), REQUESTS_PER_FRAME);
    addFrame(createRequest("shard_admin.list_states", FloodData.LARGE_STATES), REQUESTS_PER_FRAME);
    addFrame(createRequest("shard_admin.list_workers", FloodData.SINK), REQUESTS_PER_FRAME);
    Request.Builder ranking = createRequest("shard_admin.rank_queues", FloodData.SINK);
    ranking
        .getShardAdminBuilder()
        .getRankQueuesBuilder()
        .setOrder(RankQueues.Order.AGE)
        .setMaxCount(Limits.MAX_RANKED_QUEUES);
    addFrame(ranking, REQUESTS_PER_FRAME);
    Request.Builder request = createRequest("shard_admin.get_queue_stats", FloodData.SINK);
    for (int queueId = 0; queueId < 100_000; queueId++) {
      request.getShardAdminBuilder().getGetQueueStatsBuilder().addQueueIds(queueId % 20);
    }
    addFrame(request, 1);
    request = createRequest("controller.list_queues", FloodData.SINK);
    request.getControllerBuilder().getListQueuesBuilder().setPageSize(10_000);
    addFrame(request, REQUESTS_PER_FRAME);

    ByteString frame = addFrame(createStateRead(FloodData.LARGE_STATES, "k0"), 1000);
    int leaderId = client.getAdminClient().getBrokerMetrics(leader.getAddress()).join().brokerId();
    addPayload("relay", relay, ProtocolVersion.createHello("").setRelayTargetId(leaderId), frame);
  }

  private void addWaitingQueueRequests(String queue) {
    for (String type : listTypes(ShardAdminRequest.getDescriptor()).toList()) {
      Request.Builder request = createRequest("shard_admin." + type, queue);
      if (request.getShardAdmin().hasRedriveMessages()) {
        int sinkId = RouteKeys.getQueueId(getQueueStart(FloodData.SINK));
        request.getShardAdminBuilder().getRedriveMessagesBuilder().setTargetQueueId(sinkId);
      }
      addFrame(request, 1);
    }
    addFrame(createStateRead(queue, BlockedWrites.KEY), REQUESTS_PER_FRAME);
  }

  private void addWaitingProducerRequests() {
    long routeKey = RouteKeys.ofProducerName(BlockedWrites.PRODUCER);
    Request.Builder request = createRequest(routeKey);
    request.getShardAdminBuilder().getCursorBuilder().setRouteKey(routeKey);
    request.getShardAdminBuilder().getDescribeProducerBuilder().setName(BlockedWrites.PRODUCER);
    addFrame(request, 1);
    request
        .getOpenSessionBuilder()
        .getSessionBuilder()
        .setRouteKey(routeKey)
        .setName(BlockedWrites.PRODUCER);
    addFrame(request, REQUESTS_PER_FRAME);
  }

  private Request.Builder createStateRead(String queue, String keyText) {
    ByteString key = ByteString.copyFromUtf8(keyText);
    long routeKey = RouteKeys.ofKey(RouteKeys.getQueueId(getQueueStart(queue)), key);
    return createRequest(routeKey)
        .setReadState(ReadState.newBuilder().setRouteKey(routeKey).setKey(key));
  }

  /** Adds frames that are almost only empty items, below and above the limit on decoded size. */
  private void addExpandingFrames() {
    for (int count : List.of(450_000, 1_200_000)) {
      Send.Builder send =
          Send.newBuilder()
              .addAllMessages(Collections.nCopies(count, OutgoingMessage.getDefaultInstance()));
      addPackedFrame(getQueueStart(FloodData.SINK), PackedForms.packSend(send), 1);
    }
    addFrame(createRequest("ping", FloodData.SINK), 100_000);
  }

  private Request.Builder createRequest(String type, String queue) {
    long routeKey = getQueueStart(queue);
    Request.Builder request = createRequest(routeKey);
    setType(request, List.of(type.split("\\.")));
    if (request.hasShardAdmin()) {
      request.getShardAdminBuilder().getCursorBuilder().setRouteKey(routeKey);
    }
    if (request.hasController()) {
      shardId = RouteKeys.CONTROLLER_SHARD_ID;
    }
    return request;
  }

  private Request.Builder createRequest(long routeKey) {
    shardId = Leaders.awaitLedShard(client, routeKey).shardId();
    return Request.newBuilder();
  }

  private long getQueueStart(String queue) {
    return RouteKeys.getQueueStart(client.getAdminClient().getQueue(queue).join().id());
  }

  private ByteString addFrame(Request.Builder request, int count) {
    ByteString frame =
        PackedForms.encodeFrame(
            writer -> {
              for (int requestId = 1; requestId <= count; requestId++) {
                if (request.hasSubscribe()) {
                  request.getSubscribeBuilder().setWorkerId(++workerCount);
                }
                FrameItems.writeRequest(writer, requestId, shardId, ProtobufRequest.of(request));
              }
            });
    addPayload(getType(request), leader, ProtocolVersion.createHello(""), frame);
    return frame;
  }

  private void addPackedFrame(long routeKey, RequestBody body, int count) {
    int targetShardId = Leaders.awaitLedShard(client, routeKey).shardId();
    ByteString frame =
        PackedForms.encodeFrame(
            writer -> {
              for (int requestId = 1; requestId <= count; requestId++) {
                FrameItems.writeRequest(
                    writer,
                    body instanceof SubscriptionUpdate ? 0 : requestId,
                    targetShardId,
                    body);
              }
            });
    addPayload(body.getType().name(), leader, ProtocolVersion.createHello(""), frame);
  }

  private void addPayload(String type, LocalBroker broker, Hello.Builder hello, ByteString frame) {
    payloads.add(
        Flood.Payload.create(
            type, broker.getPort(), encodeFrame(hello.build().toByteString()), encodeFrame(frame)));
  }
}
