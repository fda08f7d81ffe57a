package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.BILLING;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.Responses;
import dev.tiller.protocol.packed.FrameItems;
import dev.tiller.protocol.packed.GrantView;
import dev.tiller.protocol.packed.MessageContent;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.packed.RequestReader;
import dev.tiller.protocol.packed.RequestType;
import dev.tiller.protocol.packed.ResponseReader;
import dev.tiller.protocol.packed.SubscriptionStatus;
import dev.tiller.protocol.packed.SubscriptionUpdate;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.Deliveries;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Header;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Send;
import dev.tiller.protocol.wire.SessionOpened;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.testsupport.RecordingCall;
import dev.tiller.testsupport.TestPrincipal;
import dev.tiller.transport.buffer.MalformedBufferException;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Changes the bytes of valid frames. Each is refused as malformed, or is safe to use. */
class MutatedFrameTest {
  private static final byte[] BOUNDARY_BYTES = {0, 1, 2, 4, 127, -128, -1};

  private final TestCluster cluster = new TestCluster();
  private final Random random = new Random(1);

  @Test
  void decodedRequestsHaveOneEncodingAndAreAnswered() {
    int decodedCount = 0;
    for (int round = 0; round < 100; round++) {
      ByteString frame = createRequestFrame("key" + round);
      for (int index = 0; index < 30; index++) {
        decodedCount += tryExecuteRequests(mutateFrame(frame)) ? 1 : 0;
      }
    }

    assertThat(decodedCount).isBetween(300, 2700);
    // This decodes the mutated messages that were stored.
    assertThat(cluster.subscribeWorker(BILLING, 100).drainMessages()).isNotEmpty();
  }

  @Test
  void decodedResponsesAreReadableAfterTheirFrameIsReleased() {
    ByteString frame = createResponseFrame();

    long decodedCount =
        IntStream.range(0, 5000).filter(index -> tryReadResponses(mutateFrame(frame))).count();

    assertThat(decodedCount).isBetween(500L, 4500L);
  }

  ByteString createRequestFrame(String key) {
    SessionOpened opened = cluster.openProducer(DISPATCH).getOpened();
    Send.Builder send =
        Send.newBuilder()
            .setSession(opened.getSession())
            .setEpoch(opened.getEpoch())
            .setFirstSequence(1)
            .addMessages(createMessageWithHeader(DISPATCH, key))
            .addMessages(createMessage(DISPATCH, "", ""));
    Commit.Builder commit =
        TestWorker.createCommit(leaseMessage(key), createMessageWithHeader(BILLING, key))
            .setState(ByteString.copyFromUtf8("state"));
    return PackedForms.encodeFrame(
        writer -> {
          FrameItems.writeRequest(writer, 1, 1, PackedForms.packSend(send));
          FrameItems.writeRequest(writer, 2, 1, PackedForms.packCommit(commit));
          FrameItems.writeRequest(writer, 0, 1, new SubscriptionUpdate(1, 0, 1, 1, 1, false));
          FrameItems.writeRequest(writer, 3, 1, cluster.readState(AUDIT, key).getRecordedBody());
        });
  }

  ByteString createResponseFrame() {
    Grant grant = leaseMessage("k").toBuilder().setState(ByteString.copyFromUtf8("state")).build();
    return PackedForms.encodeFrame(
        writer -> {
          Call call =
              new RecordingCall(
                  1,
                  1,
                  ProtobufRequest.of(Request.newBuilder()),
                  TestPrincipal.ADMIN,
                  writer::writeBytes);
          PackedForms.sendDeliveries(
              call, Deliveries.newBuilder().addGrants(grant).addGrants(grant));
          call.fail(FailureCode.NOT_LEADER, "detail");
          FrameItems.writeResponse(writer, 2, Responses.COMMITTED);
        });
  }

  /** Returns false if the frame is malformed. */
  boolean tryExecuteRequests(byte[] frame) {
    List<RequestBody> bodies = new ArrayList<>();
    try {
      for (RequestReader reader = new RequestReader(SharedBuffer.wrap(frame));
          reader.readHeader(); ) {
        RequestBody body = reader.decodeBody();
        if (body.getType() != RequestType.PROTOBUF) {
          assertThat(body.getSizeBytes()).isEqualTo(reader.getBodyBytes());
          assertThat(PackedForms.encodeFrame(body::writeTo))
              .isEqualTo(reader.getEncodedBody().bytes().copyToByteString());
        }
        bodies.add(body);
      }
    } catch (MalformedBufferException exception) {
      return false;
    }
    for (RequestBody body : bodies) {
      assertThat(cluster.submitRequest(0, body, TestPrincipal.ADMIN).getResponses()).isNotEmpty();
    }
    return true;
  }

  /** Returns false if the frame is malformed. */
  static boolean tryReadResponses(byte[] bytes) {
    SharedBuffer frame = SharedBuffer.allocate(bytes.length);
    frame.putBytes(0, bytes, 0, bytes.length);
    GrantCollector collector = new GrantCollector(new ArrayList<>());
    try {
      if (ResponseReader.readStatus(frame) == null) {
        ResponseReader.readResponses(frame, collector);
      }
    } catch (MalformedBufferException exception) {
      return false;
    } finally {
      frame.release();
    }
    for (GrantView grant : collector.grants()) {
      assertThat(grant.lease().toHandle().getKey().size()).isLessThan(bytes.length);
      for (GrantView.Message message : grant.messages()) {
        MessageContent content = message.content();
        MessageContent copy =
            MessageContent.encode(content.copyHeaders(), content.getBody().copyToByteString());
        assertThat(copy.bytes().copyToByteString()).isEqualTo(content.bytes().copyToByteString());
      }
    }
    return true;
  }

  private Grant leaseMessage(String key) {
    cluster.openProducer(AUDIT).send(1, createMessageWithHeader(AUDIT, key));
    TestWorker worker = cluster.subscribeWorker(AUDIT, 1);
    worker.getSubscription().disconnect();
    return worker.takeOnlyGrant();
  }

  private static OutgoingMessage createMessageWithHeader(int queueId, String key) {
    return createMessage(queueId, key, "body").toBuilder()
        .addHeaders(Header.newBuilder().setName("name").setValue("välue"))
        .build();
  }

  private byte[] mutateFrame(ByteString frame) {
    byte[] bytes = frame.toByteArray();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      bytes[random.nextInt(bytes.length)] =
          random.nextBoolean()
              ? BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)]
              : (byte) random.nextInt();
    }
    return random.nextInt(10) == 0
        ? Arrays.copyOf(bytes, random.nextInt(bytes.length + 20))
        : bytes;
  }

  private record GrantCollector(List<GrantView> grants) implements ResponseReader.Listener {
    @Override
    public void onResponse(long requestId, Response response) {}

    @Override
    public void onDeliveries(long requestId, SubscriptionStatus status, List<GrantView> newGrants) {
      grants.addAll(newGrants);
    }
  }
}
