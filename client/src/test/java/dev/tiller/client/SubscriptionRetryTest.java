package dev.tiller.client;

import static dev.tiller.client.ScriptedCluster.QUEUE_A;
import static dev.tiller.client.ScriptedCluster.QUEUE_B;
import static dev.tiller.protocol.packed.RequestType.UPDATE_SUBSCRIPTION;
import static dev.tiller.protocol.wire.Request.BodyCase.SUBSCRIBE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.protocol.wire.Subscribe;
import dev.tiller.protocol.wire.UpdateSubscription;
import dev.tiller.shard.Call;
import dev.tiller.testsupport.PackedForms;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubscriptionRetryTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final List<Throwable> errors = new ArrayList<>();

  @Test
  void deniedQueueIsLeftOutUntilItsRetry() {
    cluster.client.newWorker("a", "b").onError(errors::add).start((message, transaction) -> {});
    Failure.Builder denial =
        Failure.newBuilder().setCode(FailureCode.PERMISSION_DENIED).addDeniedQueueIds(QUEUE_B);

    cluster.answerCall(cluster.takeCall(SUBSCRIBE), Response.newBuilder().setFailure(denial));
    cluster.loop.advanceMs(100);

    Call subscription = cluster.takeCall(SUBSCRIBE);
    assertThat(getSubscribe(subscription).getQueueIdsList()).containsExactly(QUEUE_A);
    assertThat(errors).singleElement().asString().contains("queue \"b\"");
    cluster.deliverGrants(subscription, 0);
    cluster.loop.advanceMs(1000);
    UpdateSubscription cancel = PackedForms.unpackUpdate(cluster.takeCall(UPDATE_SUBSCRIPTION));
    assertThat(cancel.getSequence()).isEqualTo(getSubscribe(subscription).getSequence());
    cluster.answerCall(subscription, Response.newBuilder());
    assertThat(getSubscribe(cluster.takeCall(SUBSCRIBE)).getQueueIdsList())
        .containsExactly(QUEUE_A, QUEUE_B);
  }

  private static Subscribe getSubscribe(Call call) {
    return call.getRequest().getSubscribe();
  }
}
