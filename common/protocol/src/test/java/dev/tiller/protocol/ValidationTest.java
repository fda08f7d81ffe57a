package dev.tiller.protocol;

import static dev.tiller.protocol.wire.FailureCode.INVALID_REQUEST;
import static dev.tiller.protocol.wire.FailureCode.TOO_LARGE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.packed.CommitView;
import dev.tiller.protocol.packed.LeaseView;
import dev.tiller.protocol.packed.MessageView;
import dev.tiller.protocol.packed.SendView;
import dev.tiller.protocol.packed.ViewValidation;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.LeaseHandle;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.SessionId;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValidationTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("key");

  private final OutgoingMessage.Builder message =
      OutgoingMessage.newBuilder().setKey(KEY).setRouteKey(RouteKeys.ofKey(1, KEY));

  @Test
  void acceptsABodyUpToTheLimit() {
    assertThat(checkSend(message.setBody(createBytes(Limits.MAX_BODY_BYTES)))).isNull();
    assertThat(checkSend(message.setBody(createBytes(Limits.MAX_BODY_BYTES + 1))).getCode())
        .isEqualTo(TOO_LARGE);
  }

  @Test
  void refusesARouteKeyThatWouldPutAKeyInASecondShard() {
    assertThat(checkSend(message.setRouteKey(message.getRouteKey() + 1)).getCode())
        .isEqualTo(INVALID_REQUEST);
  }

  @Test
  void refusesADelayThatOverflows() {
    assertThat(checkSend(message.setDelayMs(-1)).getDetail()).contains("delay_ms");
  }

  @Test
  void acceptsStateAndOutputsUpToTheLimits() {
    CommitView commit = createCommit(Limits.MAX_STATE_BYTES, Limits.MAX_OUTPUTS_PER_COMMIT);
    CommitView extraOutput =
        createCommit(Limits.MAX_STATE_BYTES, Limits.MAX_OUTPUTS_PER_COMMIT + 1);
    CommitView extraState = createCommit(Limits.MAX_STATE_BYTES + 1, Limits.MAX_OUTPUTS_PER_COMMIT);

    assertThat(ViewValidation.checkCommit(commit)).isNull();
    assertThat(ViewValidation.checkCommit(extraOutput).getDetail()).contains("output count");
    assertThat(ViewValidation.checkCommit(extraState).getDetail()).contains("state size");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a b", "a/b", "..", "-a", "a\nb"})
  void refusesAnUnsafeName(String name) {
    assertThat(Validation.checkName("queue", name).getDetail())
        .startsWith("queue name")
        .doesNotContain("\n");
  }

  private CommitView createCommit(int stateBytes, int outputCount) {
    return new CommitView(
        Collections.nCopies(outputCount, MessageView.copyOf(message.build())),
        LeaseView.copyOf(LeaseHandle.getDefaultInstance()),
        0,
        1,
        false,
        false,
        SharedBuffer.wrap(new byte[stateBytes]));
  }

  private static Failure checkSend(OutgoingMessage.Builder message) {
    return ViewValidation.checkSend(
        new SendView(
            List.of(MessageView.copyOf(message.build())), SessionId.getDefaultInstance(), 1, 1, 0));
  }

  private static ByteString createBytes(int byteCount) {
    return ByteString.copyFrom(new byte[byteCount]);
  }
}
