package dev.tiller.verifier.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.RouteKeys;
import java.nio.ByteBuffer;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ShardDamageTest {
  @Test
  void insertionWithAHighQueueNumberIsFoundOnlyIfItsQueueExists() {
    int queueId = RouteKeys.toQueueId(63_000_000);
    ByteBuffer sector = ByteBuffer.allocate(512).position(100);
    sector.put((byte) 1).putShort((short) 9).put((byte) 2);
    sector.putLong(RouteKeys.ofHash(queueId, 7) ^ Long.MIN_VALUE);

    assertThat(ShardDamage.findInsertedKeys(sector, Set.of(queueId))).containsExactly(103);
    assertThat(ShardDamage.findInsertedKeys(sector, Set.of())).isEmpty();
  }
}
