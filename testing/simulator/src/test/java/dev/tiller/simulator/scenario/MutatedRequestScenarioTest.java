package dev.tiller.simulator.scenario;

import static dev.tiller.simulator.scenario.Pipeline.INPUT;
import static dev.tiller.simulator.scenario.Pipeline.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.admin.ClusterStatus;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.packed.EncodedRequest;
import dev.tiller.protocol.packed.ForwardedRequest;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.PositionIssuer;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RecordView;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.TransferHeader;
import dev.tiller.protocol.packed.TransferView;
import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.GetRouting;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.TransferRecord;
import dev.tiller.protocol.wire.WatchLeaderChanges;
import dev.tiller.transport.EventLoop;
import dev.tiller.transport.buffer.BufferWriter;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Sends a broker the requests that it handles before any shard: watches and forwarded ones. */
class MutatedRequestScenarioTest {
  private final Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
  private final ClusterStatus.Shard shard = pipeline.findShard(INPUT);
  private final String followerAddress =
      pipeline.listReplicas(INPUT).get(1).getProcess().getHost() + ":1";
  private final EventLoop loop = pipeline.startApplication().thread();
  private final Random random = new Random(1);

  /** Sends and commits have no field for an origin, so only a transfer could forge one. */
  @Test
  void clientCannotTransferAMessageWithAnOrigin() {
    assertThat(sendRequest(createTransfer(), false).getFailure().getDetail())
        .contains("only a broker may transfer records");
    assertThat(sendRequest(forwardToLeader(createTransfer()), false).getFailure().getCode())
        .isEqualTo(FailureCode.PERMISSION_DENIED);
  }

  @Test
  void mutatedRequestsHaltNoBroker() {
    pipeline.getNetwork().allowMalformedRequests();
    RequestBody watch =
        ProtobufRequest.of(
            Request.newBuilder()
                .setWatchLeaderChanges(WatchLeaderChanges.newBuilder().setAfterSequence(1)));
    RequestBody getRouting =
        ProtobufRequest.of(
            Request.newBuilder()
                .setGetRouting(GetRouting.newBuilder().addShardIds(shard.shardId())));
    List<Response> responses = new ArrayList<>();
    for (int round = 0; round < Integer.getInteger("mutation.roundCount", 100); round++) {
      responses.add(sendRequest(mutateRequest(watch), false));
      responses.add(sendRequest(mutateRequest(getRouting), false));
      responses.add(sendRequest(mutateRequest(forwardToLeader(createTransfer())), false));
      responses.add(sendRequest(mutateRequest(forwardToLeader(createTransfer())), true));
      responses.add(sendRequest(mutateRequest(forwardToLeader(forwardToLeader(watch))), true));
    }

    assertThat(responses).anyMatch(response -> !response.hasFailure());
    assertThat(responses)
        .anyMatch(response -> response.getFailure().getDetail().contains("malformed frame"));
    assertThat(responses)
        .map(response -> response.getFailure().getCode())
        .contains(FailureCode.PERMISSION_DENIED, FailureCode.WRONG_SHARD);
    pipeline.saveMessages(KEY, "a");
  }

  private RequestBody forwardToLeader(RequestBody body) {
    return new ForwardedRequest(shard.leaderId(), body);
  }

  /** Its {@code endKey} matches no shard, because a destination trusts the records of a broker. */
  private static TransferView createTransfer() {
    TransferRecord.Builder extras = TransferRecord.newBuilder();
    extras.getMessageBuilder().getOriginBuilder().setSourceQueue(INPUT);
    MessageView message = MessageView.copyOf(OutgoingMessage.getDefaultInstance());
    return new TransferView(
        new TransferHeader(0, 1, -2, 0, 0, false, PositionIssuer.UNKNOWN),
        List.of(new RecordView(1, 0, message, extras.build())));
  }

  private RequestBody mutateRequest(RequestBody body) {
    BufferWriter writer = BufferWriter.createOnHeap();
    body.writeTo(writer);
    byte[] bytes = writer.getWritten().copyToByteString().toByteArray();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 6 : 256);
    }
    int sizeBytes = random.nextInt(10) == 0 ? random.nextInt(bytes.length + 20) : bytes.length;
    return new EncodedRequest(body.getType(), SharedBuffer.wrap(Arrays.copyOf(bytes, sizeBytes)));
  }

  /** Uses a new connection, and closes it after 500 ms to end a watch. */
  private Response sendRequest(RequestBody body, boolean fromBroker) {
    ConnectionPool pool =
        new ConnectionPool(
            loop,
            pipeline.getNetwork(),
            () -> ProtocolVersion.createHello("").setFromBroker(fromBroker).build(),
            RouterSettings.DEFAULT);
    CompletableFuture<Response> response = new CompletableFuture<>();
    loop.execute(() -> pool.send(followerAddress, shard.shardId(), body, response::complete));
    loop.schedule(500, pool::close);
    return pipeline.awaitResult(response);
  }
}
