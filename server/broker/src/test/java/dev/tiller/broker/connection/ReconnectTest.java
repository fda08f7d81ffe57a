package dev.tiller.broker.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.routing.ConnectionPool;
import dev.tiller.protocol.routing.RouterSettings;
import dev.tiller.protocol.wire.Hello;
import dev.tiller.protocol.wire.Request;
import dev.tiller.testsupport.InMemoryNetwork;
import dev.tiller.testsupport.ManualEventLoop;
import dev.tiller.testsupport.MockBroker;
import dev.tiller.transport.Connection;
import dev.tiller.transport.ConnectionHandler;
import dev.tiller.transport.Network;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReconnectTest {
  private static final String ADDRESS = "broker:7400";

  private final ManualEventLoop loop = new ManualEventLoop();
  private final InMemoryNetwork network = new InMemoryNetwork();
  private final ConnectionPool pool =
      new ConnectionPool(loop, network, Hello::getDefaultInstance, RouterSettings.DEFAULT);
  private final Network.Listener failingListener =
      network.listen(ADDRESS, List.of(loop), this::refuseConnection);
  private final List<Long> intervalsMs = new ArrayList<>();
  private long lastAttemptMs = loop.getMonotonicMs();

  @BeforeEach
  void failForOneMinute() {
    sendRequests(60_000);
  }

  @Test
  void attemptsBackOffWithJitter() {
    assertThat(intervalsMs.subList(1, 8)).allMatch(intervalMs -> intervalMs <= 110);
    List<Long> lastIntervalsMs = intervalsMs.subList(intervalsMs.size() - 10, intervalsMs.size());
    assertThat(lastIntervalsMs).allMatch(intervalMs -> intervalMs >= 1000 && intervalMs <= 2010);
    assertThat(lastIntervalsMs.stream().distinct()).hasSizeGreaterThan(5);
  }

  @Test
  void establishedConnectionResetsTheBackoff() {
    startBroker();
    sendRequests(2100);
    network.resetConnections(ADDRESS);

    sendRequests(130);

    assertThat(pool.isUnreachable(ADDRESS)).isFalse();
  }

  @Test
  void leaderHintSkipsTheBackoff() {
    MockBroker.listen(network, loop, "follower:7400", call -> {});
    pool.send("follower:7400", Request.newBuilder(), null);
    intervalsMs.clear();
    while (intervalsMs.isEmpty()) {
      sendRequests(10);
    }
    loop.advanceMs(100);

    pool.requestRelay(1, ADDRESS, "follower:7400");
    loop.runUntilIdle();

    assertThat(intervalsMs).hasSize(2);
  }

  private void startBroker() {
    failingListener.close();
    MockBroker.listen(network, loop, ADDRESS, call -> {});
  }

  private void sendRequests(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      pool.send(ADDRESS, Request.newBuilder(), null);
      loop.advanceMs(10);
    }
  }

  private ConnectionHandler refuseConnection(Connection connection) {
    intervalsMs.add(loop.getMonotonicMs() - lastAttemptMs);
    lastAttemptMs = loop.getMonotonicMs();
    return new ConnectionHandler() {
      @Override
      public void onFrame(SharedBuffer frame) {
        connection.close();
      }

      @Override
      public void onClosed(String reason) {}
    };
  }
}
