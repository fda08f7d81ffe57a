package dev.tiller.controller;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import dev.tiller.protocol.wire.AgentRequest;
import dev.tiller.protocol.wire.DescribeBroker;
import dev.tiller.protocol.wire.FailureCode;
import dev.tiller.protocol.wire.Response;
import dev.tiller.shard.AuditLine;
import dev.tiller.shard.AuditLog;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** The changes that an agent makes without a shard wait for their audit lines. */
class AgentAuditTest {
  private final Logger logger = (Logger) LoggerFactory.getLogger(AuditLog.class);
  private final CompletableFuture<Void> write = new CompletableFuture<>();
  private final AppenderBase<ILoggingEvent> appender =
      new AppenderBase<>() {
        @Override
        protected void append(ILoggingEvent event) {
          ((AuditLine) event.getArgumentArray()[0]).addPendingWrite(write);
        }
      };

  @AfterEach
  void restoreLogger() {
    logger.detachAppender(appender);
    logger.setAdditive(true);
    logger.setLevel(null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void initRunsOnlyOnceItsAuditLineIsWritten(boolean written) {
    FakeCluster cluster = new FakeCluster(ControlSettings.DEFAULT, 1);
    cluster.addBrokers(3);
    delayWrite(cluster, written, () -> assertThat(cluster.shards).isEmpty());

    Response response = cluster.initialize(cluster.brokers, 3);
    cluster.loop.advanceMs(1000);

    assertOutcome(response, written);
    assertThat(cluster.shards.isEmpty()).isEqualTo(!written);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void vouchRunsOnlyOnceItsAuditLineIsWritten(boolean written) {
    FakeCluster cluster = FakeCluster.startCluster(6, 3);
    FakeBroker broker = cluster.getBroker(6);
    broker.unverifiedShardIds.add(10);
    Response description =
        cluster.callAgent(
            broker,
            AgentRequest.newBuilder().setDescribeBroker(DescribeBroker.getDefaultInstance()));
    AgentRequest.Builder vouch = AgentRequest.newBuilder();
    vouch
        .getVouchForDiskBuilder()
        .setIncarnation(description.getAgent().getBrokerDescription().getIncarnation());
    delayWrite(cluster, written, () -> assertThat(broker.unverifiedShardIds).contains(10));

    Response response = cluster.callAgent(broker, vouch);
    cluster.loop.advanceMs(1000);

    assertOutcome(response, written);
    assertThat(broker.unverifiedShardIds.isEmpty()).isEqualTo(written);
  }

  /** Ends the write of each later audit line after 500 ms, directly after {@code assertion}. */
  private void delayWrite(FakeCluster cluster, boolean written, Runnable assertion) {
    appender.start();
    logger.addAppender(appender);
    logger.setAdditive(false);
    logger.setLevel(Level.INFO);
    cluster.loop.schedule(
        500,
        () -> {
          assertion.run();
          if (written) {
            write.complete(null);
          } else {
            write.completeExceptionally(new IOException("no space left on device"));
          }
        });
  }

  private static void assertOutcome(Response response, boolean written) {
    assertThat(response.hasFailure()).isEqualTo(!written);
    if (!written) {
      assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
      assertThat(response.getFailure().getDetail()).contains("audit log");
    }
  }
}
