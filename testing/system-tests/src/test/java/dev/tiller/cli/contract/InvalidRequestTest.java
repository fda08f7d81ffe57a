package dev.tiller.cli.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.tiller.client.Delivery;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.Message;
import dev.tiller.client.StateChange;
import dev.tiller.client.admin.ClusterStatus.Shard;
import dev.tiller.localcluster.Leaders;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.ProtocolVersion;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.FrameItems;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.ResponseReader;
import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Send;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.storage.wal.WriteAheadLog;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.transport.buffer.SharedBuffer;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests beyond the limits. Raw frames reach the broker's checks, which the client's precede. */
class InvalidRequestTest extends ContractFixture {
  @AfterEach
  void verifyThatNothingChangedAndTheBrokersServe() {
    assertThat(cluster.getBrokers()).allMatch(LocalBroker::isAlive);
    sendInputs("valid");
    assertThat(drainQueue(inputQueue)).containsExactly("valid");
  }

  @Test
  void refusesAMalformedOrOversizedFrame() throws IOException {
    byte[] malformed = encodeFrame(new byte[] {-1, -1, -1});
    byte[] oversizedHeader = ByteBuffer.allocate(Integer.BYTES).putInt(Integer.MAX_VALUE).array();

    assertThat(exchangeBytes(cluster.getBroker(0), malformed))
        .isEqualTo(FailureCode.INVALID_REQUEST);
    assertThat(exchangeBytes(cluster.getBroker(0), oversizedHeader))
        .isEqualTo(FailureCode.TOO_LARGE);
  }

  /** A leader with such an entry could otherwise never commit again. */
  @Test
  void awaitsAReplicationFrameWithTheLargestEntryOfAWal() throws IOException {
    Hello.Builder hello = ProtocolVersion.createHello("").setFromBroker(true);
    int brokerId = client.getAdminClient().getBrokerAddresses().join().keySet().iterator().next();
    hello.getReplicationBuilder().setSourceBrokerId(99).setTargetBrokerId(brokerId);
    String address = client.getAdminClient().getBrokerAddresses().join().get(brokerId);

    try (Socket socket =
        new Socket(
            InetAddress.getLoopbackAddress(), cluster.getBrokerByAddress(address).getPort())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      output.write(encodeFrame(hello.build().toByteArray()));
      assertThat(
              ConnectionStatus.parseFrom(input.readNBytes(input.readInt())).hasConnectionFailure())
          .isFalse();

      output.writeInt(WriteAheadLog.MAX_RECORD_BYTES + (1 << 20));
      socket.shutdownOutput();

      assertThat(input.readAllBytes()).asString().as("the refusal of the frame").isEmpty();
    }
  }

  /** Such a broker would misread Raft messages, and such a client would send no tickets. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "2, false"})
  void refusesAnEarlierProtocolVersion(int version, boolean fromBroker) throws IOException {
    Hello.Builder hello =
        Hello.newBuilder().setMinVersion(version).setMaxVersion(version).setFromBroker(fromBroker);

    assertThat(exchangeBytes(cluster.getBroker(0), hello, new byte[0]))
        .isEqualTo(FailureCode.UNSUPPORTED_VERSION);
  }

  @Test
  void refusesASmallFrameThatWouldDecodeToTooManyObjects() throws IOException {
    RequestBody request = ProtobufRequest.of(Request.newBuilder());
    ByteString frame =
        PackedForms.encodeFrame(
            writer -> {
              for (int index = 0; index < 235_000; index++) {
                FrameItems.writeRequest(writer, 0, 0, request);
              }
            });

    assertThat(exchangeBytes(cluster.getBroker(0), encodeFrame(frame.toByteArray())))
        .isEqualTo(FailureCode.TOO_LARGE);
  }

  @Test
  void refusesASendWithAnOversizedBodyOrAWrongRouteKey() {
    long epoch = openProducer();
    ByteString key = ByteString.copyFromUtf8(KEY);
    int queueId = client.getAdminClient().getQueue(inputQueue).join().id();
    OutgoingMessage valid =
        OutgoingMessage.newBuilder().setRouteKey(RouteKeys.ofKey(queueId, key)).setKey(key).build();
    ByteString oversizedBody = ByteString.copyFrom(new byte[Limits.MAX_BODY_BYTES + 1]);

    assertSendRefused(epoch, valid.toBuilder().setBody(oversizedBody), FailureCode.TOO_LARGE);
    assertSendRefused(
        epoch, valid.toBuilder().setRouteKey(valid.getRouteKey() ^ 1), FailureCode.INVALID_REQUEST);
  }

  @Test
  void keepsTheLeaseAfterARefusedCommitAndAcceptsOneAtTheLimits() {
    Message largest = Message.of(inputQueue, KEY, new byte[Limits.MAX_BODY_BYTES]);
    operations.send(producerName, openProducer(), 1, List.of(largest)).join();
    Delivery delivery = receiveInput();
    String lease = delivery.lease();
    Message output = Message.of(outputQueue, KEY, new byte[1]);
    StateChange largestState = StateChange.set(new byte[Limits.MAX_STATE_BYTES]);
    StateChange oversizedState = StateChange.set(new byte[Limits.MAX_STATE_BYTES + 1]);
    List<Message> tooManyOutputs = Collections.nCopies(Limits.MAX_OUTPUTS_PER_COMMIT + 1, output);

    assertFailsWith(operations.commit(lease, oversizedState, List.of()), ErrorCode.TOO_LARGE);
    assertFailsWith(operations.commit(lease, largestState, tooManyOutputs), ErrorCode.TOO_LARGE);
    assertFailsWith(
        operations.commit(lease, largestState, List.of(Message.of("absent", KEY, new byte[1]))),
        ErrorCode.QUEUE_NOT_FOUND);
    assertThat(readState()).isNull();

    operations.commit(lease, largestState, tooManyOutputs.subList(1, tooManyOutputs.size())).join();
    assertThat(delivery.body()).hasSize(Limits.MAX_BODY_BYTES);
    assertThat(readState()).hasSize(Limits.MAX_STATE_BYTES);
  }

  /** Repeats the send, because the controller's view of the leader may be stale. */
  private void assertSendRefused(
      long epoch, OutgoingMessage.Builder message, FailureCode expected) {
    long routeKey = RouteKeys.ofProducerName(producerName);
    Send.Builder send =
        Send.newBuilder()
            .setSession(SessionId.newBuilder().setRouteKey(routeKey).setName(producerName))
            .setEpoch(epoch)
            .setFirstSequence(1)
            .addMessages(message);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              Shard shard = Leaders.awaitLedShard(client, routeKey);
              String address =
                  client.getAdminClient().getBrokerAddresses().join().get(shard.leaderId());
              byte[] frame =
                  encodeFrame(
                      PackedForms.encodeFrame(
                              writer ->
                                  FrameItems.writeRequest(
                                      writer, 1, shard.shardId(), PackedForms.packSend(send)))
                          .toByteArray());
              assertThat(exchangeBytes(cluster.getBrokerByAddress(address), frame))
                  .isEqualTo(expected);
            });
  }

  /** Writes a valid hello and then {@code bytes}, and returns the code of the first answer. */
  private static FailureCode exchangeBytes(LocalBroker broker, byte[] bytes) throws IOException {
    return exchangeBytes(broker, ProtocolVersion.createHello(""), bytes);
  }

  private static FailureCode exchangeBytes(LocalBroker broker, Hello.Builder hello, byte[] bytes)
      throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), broker.getPort())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getOutputStream().write(encodeFrame(hello.build().toByteArray()));
      socket.getOutputStream().write(bytes);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      while (true) {
        byte[] frame = input.readNBytes(input.readInt());
        ConnectionStatus status = ResponseReader.readStatus(SharedBuffer.wrap(frame));
        if (status == null) {
          return Response.parseFrom(
                  ByteString.copyFrom(frame).substring(ResponseReader.HEADER_BYTES))
              .getFailure()
              .getCode();
        }
        if (status.hasConnectionFailure()) {
          return status.getConnectionFailure().getCode();
        }
      }
    }
  }

  private static byte[] encodeFrame(byte[] content) {
    return ByteBuffer.allocate(Integer.BYTES + content.length)
        .putInt(content.length)
        .put(content)
        .array();
  }
}
