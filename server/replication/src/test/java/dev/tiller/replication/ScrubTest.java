package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.replication.fixture.TestBroker;
import dev.tiller.replication.fixture.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ScrubTest {
  private static final int RECORD_BYTES = 256 << 10;
  private static final int RECORD_COUNT = 40;

  /** Each record is stored twice, so a pass takes 210 s. */
  private static final int RESTART_INTERVAL_MS = 90_000;

  @Test
  void passReachesItsEndAlthoughTheBrokerKeepsRestarting() {
    TestCluster cluster = new TestCluster(1, 3, 3);
    TestBroker broker = cluster.getBroker(3);
    for (int index = 0; index < RECORD_COUNT; index++) {
      CompletableFuture<Void> write =
          broker
              .host
              .getLocalRecords()
              .putRecord("padding" + index, ByteString.copyFrom(new byte[RECORD_BYTES]));
      cluster.waitUntil(write::isDone);
    }
    List<ByteString> positions = new ArrayList<>();

    for (int count = 0; count < 3; count++) {
      broker.restart();
      cluster.advanceMs(RESTART_INTERVAL_MS);
      positions.add(broker.host.getLocalRecords().getRecord("scrub-position"));
    }

    assertThat(positions.get(0)).isNotEmpty();
    assertThat(positions).contains(ByteString.EMPTY);
  }
}
