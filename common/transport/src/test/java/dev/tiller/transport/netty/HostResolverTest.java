package dev.tiller.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.transport.Addresses;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostResolverTest {
  private static final String ADDRESS = "broker-1:7400";
  private static final InetSocketAddress FIRST_ANSWER = new InetSocketAddress("127.0.0.2", 7400);

  private final Queue<Runnable> lookups = new ArrayDeque<>();
  private InetSocketAddress answer = FIRST_ANSWER;
  private boolean hanging;
  private boolean atThreadLimit;
  private final HostResolver resolver = new HostResolver(this::runLookup, address -> answer);

  @Test
  void usesAPrefetchedAnswerWhileLookupsFail() {
    resolver.prefetchAddress(ADDRESS);
    answer = Addresses.parse(ADDRESS);

    assertThat(resolver.resolveAddress(ADDRESS).join()).isEqualTo(FIRST_ANSWER);
    assertThat(resolver.resolveAddress("broker-2:7400").join().isUnresolved()).isTrue();
  }

  @Test
  void usesTheLastAnswerWhileOneLookupHangsAndThenTheNewOne() {
    resolver.prefetchAddress(ADDRESS);
    hanging = true;
    assertThat(resolver.resolveAddress(ADDRESS).join()).isEqualTo(FIRST_ANSWER);
    assertThat(resolver.resolveAddress(ADDRESS).join()).isEqualTo(FIRST_ANSWER);
    assertThat(lookups).hasSize(1);

    answer = new InetSocketAddress("127.0.0.3", 7400);
    lookups.remove().run();

    assertThat(resolver.resolveAddress(ADDRESS).join()).isEqualTo(answer);
  }

  @Test
  void survivesTheThreadLimit() {
    resolver.prefetchAddress(ADDRESS);
    atThreadLimit = true;
    assertThat(resolver.resolveAddress(ADDRESS).join()).isEqualTo(FIRST_ANSWER);
    assertThat(resolver.resolveAddress("broker-2:7400")).isCompletedExceptionally();

    atThreadLimit = false;
    assertThat(resolver.resolveAddress("broker-2:7400").join()).isEqualTo(answer);
  }

  private void runLookup(Runnable lookup) {
    if (atThreadLimit) {
      throw new OutOfMemoryError("unable to create native thread");
    } else if (hanging) {
      lookups.add(lookup);
    } else {
      lookup.run();
    }
  }
}
