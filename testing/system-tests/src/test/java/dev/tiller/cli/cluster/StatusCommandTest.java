package dev.tiller.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.Tiller;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import dev.tiller.protocol.Failures;
import dev.tiller.protocol.wire.ConnectionStatus;
import dev.tiller.protocol.wire.FailureCode;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class StatusCommandTest {
  @Test
  void namesABrokerOfAnotherReleaseWhileTheControllerWaits(LocalCluster cluster) {
    LocalBroker upgraded = cluster.getBroker(0);
    LocalBroker outdated = cluster.getBroker(1);
    outdated.getProcess().kill();
    cluster.getBroker(2).getProcess().kill();
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    Vertx vertx = Vertx.vertx();
    try {
      vertx
          .createNetServer()
          .connectHandler(socket -> socket.handler(hello -> socket.write(createRefusalFrame())))
          .listen(outdated.getPort(), "127.0.0.1")
          .await();

      int exitCode =
          Tiller.createCommandLine()
              .setOut(writer)
              .setErr(writer)
              .execute("cluster", "status", "-b", upgraded.getAddress());

      assertThat(exitCode).isEqualTo(1);
    } finally {
      vertx.close().await();
    }
    assertThat(output.toString())
        .containsPattern(upgraded.getAddress() + " +up")
        .contains("connection to " + outdated.getAddress(), "same release");
  }

  private static Buffer createRefusalFrame() {
    byte[] status =
        ConnectionStatus.newBuilder()
            .setConnectionFailure(
                Failures.create(
                    FailureCode.UNSUPPORTED_VERSION, "the broker supports protocol version 2"))
            .build()
            .toByteArray();
    return Buffer.buffer().appendInt(status.length).appendBytes(status);
  }
}
