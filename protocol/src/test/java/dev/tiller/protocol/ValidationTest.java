package dev.tiller.protocol;

import static dev.tiller.protocol.wire.FailureCode.INVALID_REQUEST;
import static dev.tiller.protocol.wire.FailureCode.TOO_LARGE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.Commit;
import dev.tiller.protocol.wire.Failure;
import dev.tiller.protocol.wire.OutgoingMessage;
import dev.tiller.protocol.wire.Send;
import java.util.Collections;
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
    Commit commit =
        Commit.newBuilder()
            .setState(createBytes(Limits.MAX_STATE_BYTES))
            .addAllOutputs(Collections.nCopies(Limits.MAX_OUTPUTS_PER_COMMIT, message.build()))
            .build();
    Commit extraOutput = commit.toBuilder().addOutputs(message).build();
    Commit extraState =
        commit.toBuilder().setState(createBytes(Limits.MAX_STATE_BYTES + 1)).build();

    assertThat(Validation.checkCommit(commit)).isNull();
    assertThat(Validation.checkCommit(extraOutput).getDetail()).contains("output count");
    assertThat(Validation.checkCommit(extraState).getDetail()).contains("state size");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a b", "a/b", "..", "-a", "a\nb"})
  void refusesAnUnsafeName(String name) {
    assertThat(Validation.checkName("queue", name).getDetail())
        .startsWith("queue name")
        .doesNotContain("\n");
  }

  private static Failure checkSend(OutgoingMessage.Builder message) {
    return Validation.checkSend(Send.newBuilder().setFirstSequence(1).addMessages(message).build());
  }

  private static ByteString createBytes(int byteCount) {
    return ByteString.copyFrom(new byte[byteCount]);
  }
}
