package dev.tiller.queue.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.shard.RowLookup;
import dev.tiller.transport.buffer.SharedBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateCacheTest {
  private static final byte[] KEY = {'k'};

  @Test
  void rewritesOfOneKeyEvictNoOtherKey() {
    StateCache cache = new StateCache(20_000);
    ByteString idleState = ByteString.copyFromUtf8("idle");
    cache.putState(1, 1, KEY, SharedBuffer.copyOf(idleState));

    for (int count = 0; count < 10_000; count++) {
      cache.putState(1, 2, KEY, SharedBuffer.copyOf(ByteString.copyFromUtf8("count " + count)));
    }

    assertThat(cache.findState(1, 1, KEY)).isEqualTo(RowLookup.FOUND);
    assertThat(cache.getFoundState().copyToByteString()).isEqualTo(idleState);
  }

  @ParameterizedTest
  @ValueSource(longs = {1000, 20_000, 1 << 20})
  void hitAlwaysReturnsTheNewestStateOfItsNamespaceAndKey(long capacityBytes) {
    StateCache cache = new StateCache(capacityBytes);
    Random random = new Random(1);
    Map<List<Object>, ByteString> expectedStates = new HashMap<>();
    int hitCount = 0;
    for (int step = 0; step < 100_000; step++) {
      int namespace = random.nextInt(2);
      long routeKey = random.nextInt(100);
      byte[] key = {'k', (byte) random.nextInt(2)};
      List<Object> id = List.of(namespace, routeKey, ByteString.copyFrom(key));
      if (random.nextBoolean()) {
        ByteString state =
            step % 10 == 0 ? null : ByteString.copyFromUtf8(("" + step).repeat(random.nextInt(60)));
        cache.putState(namespace, routeKey, key, state == null ? null : SharedBuffer.copyOf(state));
        expectedStates.put(id, state);
        continue;
      }
      RowLookup lookup = cache.findState(namespace, routeKey, key);
      if (lookup != RowLookup.NOT_IN_MEMORY) {
        assertThat(lookup == RowLookup.FOUND ? cache.getFoundState().copyToByteString() : null)
            .isEqualTo(expectedStates.get(id));
        hitCount++;
      }
    }

    assertThat(hitCount).isGreaterThan(100);
  }
}
