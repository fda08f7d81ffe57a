package dev.tiller.client;

import static dev.tiller.protocol.packed.RequestType.SEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call of {@code send} that fails on the caller's thread. */
class FailedSendTest {
  private static final Message MESSAGE = Message.of("a", "k", new byte[0]);

  private final ScriptedCluster cluster =
      new ScriptedCluster(
          new Interceptor() {
            @Override
            public Message onSend(Message message) {
              if (message.headers().containsKey("throw")) {
                throw new NoClassDefFoundError("tracing");
              }
              return message;
            }
          });

  @Test
  void namedProducerStopsAfterAnErrorOfItsInterceptor() {
    NamedProducer producer = openNamedProducer();

    assertThatThrownBy(() -> producer.send(MESSAGE.withHeader("throw", "")))
        .isInstanceOf(NoClassDefFoundError.class);

    assertStopped(producer);
  }

  @Test
  void namedProducerStopsAfterANullBody() {
    NamedProducer producer = openNamedProducer();

    assertThatThrownBy(() -> producer.send("a", "k", null))
        .isInstanceOf(NullPointerException.class);

    assertStopped(producer);
  }

  @ParameterizedTest
  @CsvSource({"name,", ",value", "name,truck \ud83d", "\ude9a\ude9a,value"})
  void headerThatCannotBeStoredIsRefusedAndStopsANamedProducer(String name, String value) {
    NamedProducer producer = openNamedProducer();

    var refused = producer.send(MESSAGE.withHeaders(Collections.singletonMap(name, value)));

    assertThat(cluster.getErrorCode(refused)).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertStopped(producer);
  }

  @Test
  void namedProducerThatNumbersItsSendsStopsAfterASuppliedSequence() {
    NamedProducer producer = openNamedProducer();
    producer.send(MESSAGE.withHeader("name", "truck 🚚"));
    cluster.acceptCall(cluster.takeCall(SEND));

    assertThat(cluster.getErrorCode(producer.send(2, MESSAGE)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);

    assertStopped(producer);
  }

  private void assertStopped(NamedProducer producer) {
    assertThat(cluster.getErrorCode(producer.send(MESSAGE))).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(cluster.takeCalls(SEND)).isEmpty();
  }

  private NamedProducer openNamedProducer() {
    var opened = cluster.client.openProducerAsync("outbox");
    cluster.loop.runUntilIdle();
    return opened.getNow(null);
  }
}
