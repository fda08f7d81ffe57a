package dev.tiller.queue.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.shard.RowKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateCacheTest {
  @Test
  void rewritesOfOneKeyEvictNoOtherKey() {
    StateCache cache = new StateCache(20_000);
    RowKey idleKey = RowKey.of(Tables.KEY, 1);
    ByteString idleState = ByteString.copyFromUtf8("idle");
    cache.putState(1, idleKey, idleState);

    for (int count = 0; count < 10_000; count++) {
      cache.putState(1, RowKey.of(Tables.KEY, 2), ByteString.copyFromUtf8("count " + count));
    }

    assertThat(cache.readState(1, idleKey, state -> assertThat(state).isEqualTo(idleState)))
        .isTrue();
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
      RowKey key =
          new RowKey(
              Tables.KEY, random.nextInt(100), ByteString.copyFromUtf8("k" + random.nextInt(2)));
      List<Object> id = List.of(namespace, key);
      if (random.nextBoolean()) {
        ByteString state =
            step % 10 == 0 ? null : ByteString.copyFromUtf8(("" + step).repeat(random.nextInt(60)));
        cache.putState(namespace, key, state);
        expectedStates.put(id, state);
      } else if (cache.readState(
          namespace, key, state -> assertThat(state).isEqualTo(expectedStates.get(id)))) {
        hitCount++;
      }
    }

    assertThat(hitCount).isGreaterThan(100);
  }
}
