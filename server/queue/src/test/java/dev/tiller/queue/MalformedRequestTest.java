package dev.tiller.queue;

import static dev.tiller.queue.TestCluster.AUDIT;
import static dev.tiller.queue.TestCluster.DISPATCH;
import static dev.tiller.queue.TestCluster.TINY_SIZES;
import static dev.tiller.queue.TestCluster.createMessage;
import static dev.tiller.queue.TestCluster.getRouteKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.RouteKeys;
import dev.tiller.protocol.packed.ProtobufRequest;
import dev.tiller.protocol.packed.RequestBody;
import dev.tiller.protocol.wire.CloseSession;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Request;
import dev.tiller.protocol.wire.Send;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.UpdateSubscription;
import dev.tiller.testsupport.PackedForms;
import dev.tiller.testsupport.TestPrincipal;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MalformedRequestTest {
  private static final long[] NUMBERS = {
    0,
    1,
    2,
    -1,
    DISPATCH,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    Long.MAX_VALUE,
    Long.MIN_VALUE,
    RouteKeys.getQueueStart(DISPATCH),
    getRouteKey(DISPATCH, "k")
  };
  private static final List<String> TEXTS = List.of("", "k", "\0\n", "x".repeat(70_000));

  /** The longest exceeds the limits on keys and headers, but fits their 16-bit sizes. */
  private static final List<String> PACKED_TEXTS = List.of("", "k", "\0\n", "x".repeat(30_000));

  private final TestCluster cluster = new TestCluster(TINY_SIZES, 16 << 20);
  private final Random random = new Random(1);

  @Test
  void everyMutatedRequestIsAnsweredAndTheShardKeepsWorking() {
    // Its worker ID is among NUMBERS, so mutated updates reach a live subscription.
    cluster.subscribeWorker(DISPATCH, 1);
    for (int round = 0; round < 300; round++) {
      for (Message valid : createValidRequests(round)) {
        assertThat(
                cluster.submitRequest(0, mutateRequest(valid), TestPrincipal.ADMIN).getResponses())
            .isNotEmpty();
      }
    }

    cluster.sendMessages(AUDIT, "k", "1");
    assertThat(cluster.subscribeWorker(AUDIT, 1).drainMessages()).containsExactly("1");
  }

  private RequestBody mutateRequest(Message valid) {
    Message.Builder builder = valid.toBuilder();
    if (builder instanceof Request.Builder request) {
      valid
          .getAllFields()
          .keySet()
          .forEach(body -> mutateFields(request.getFieldBuilder(body), TEXTS));
      return ProtobufRequest.of(request);
    }
    mutateFields(builder, PACKED_TEXTS);
    if (builder instanceof Send.Builder send) {
      send.getSessionBuilder()
          .setName(Ascii.truncate(send.getSession().getName(), Limits.MAX_NAME_LENGTH, ""));
      return PackedForms.packSend(send);
    }
    return builder instanceof Commit.Builder commit
        ? PackedForms.packCommit(commit)
        : PackedForms.packUpdate((UpdateSubscription.Builder) builder);
  }

  private List<Message> createValidRequests(int round) {
    TestProducer producer = cluster.openProducer(DISPATCH);
    cluster.sendMessages(AUDIT, "key" + round, "1");
    TestWorker worker = cluster.subscribeWorker(AUDIT, 1);
    Grant grant = worker.takeOnlyGrant();
    // A mutated update could otherwise give this worker credit for a later round's message.
    worker.getSubscription().disconnect();
    Request.Builder admin = Request.newBuilder();
    admin.getShardAdminBuilder().getCursorBuilder().setRouteKey(getRouteKey(DISPATCH, "k"));
    return List.of(
        producer.openCall.getRequest(),
        PackedForms.unpackSend(producer.send(1, createMessage(DISPATCH, "k", "1"))),
        Request.newBuilder().setCloseSession(CloseSession.getDefaultInstance()).build(),
        Request.newBuilder().setSubscribe(Subscribe.newBuilder().addQueueIds(DISPATCH)).build(),
        UpdateSubscription.getDefaultInstance(),
        worker.renew(grant).getRequest(),
        PackedForms.unpackCommit(worker.commit(grant, createMessage(DISPATCH, "k", "2"))),
        worker.nack(grant).getRequest(),
        cluster.readState(DISPATCH, "k").getRequest(),
        admin.build());
  }

  private void mutateFields(Message.Builder message, List<String> texts) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (random.nextInt(4) != 0) {
        continue;
      }
      if (field.isRepeated()) {
        message.addRepeatedField(field, createValue(message, field, texts));
      } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        mutateFields(message.getFieldBuilder(field), texts);
      } else {
        message.setField(field, createValue(message, field, texts));
      }
    }
  }

  private Object createValue(Message.Builder parent, FieldDescriptor field, List<String> texts) {
    long number = NUMBERS[random.nextInt(NUMBERS.length)];
    String text = texts.get(random.nextInt(texts.size()));
    return switch (field.getJavaType()) {
      case INT -> (int) number;
      case LONG -> number;
      case BOOLEAN -> random.nextBoolean();
      case STRING -> text;
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown((int) number);
      case BYTE_STRING -> ByteString.copyFromUtf8(text);
      default -> {
        Message.Builder child = parent.newBuilderForField(field);
        mutateFields(child, texts);
        yield child.build();
      }
    };
  }
}
