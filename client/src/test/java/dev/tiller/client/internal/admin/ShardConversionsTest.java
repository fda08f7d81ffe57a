package dev.tiller.client.internal.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.ShardQueueStats;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardConversionsTest {
  @Test
  void messagesOfAShardWithoutAKeyCountMayAllHaveOneKey() {
    ShardQueueStats part = ShardQueueStats.newBuilder().setReadyCount(1000).build();

    assertThat(ShardConversions.sumStats(List.of(part)).deliverableKeys()).isEqualTo(1);
  }
}
