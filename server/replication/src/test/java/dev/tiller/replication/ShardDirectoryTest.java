package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.shard.replica.ShardLoad;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardDirectoryTest {
  @Test
  void spreadsEachLeadersFirstShardsOverTheLoops() {
    ShardDirectory directory = new ShardDirectory(4);
    for (int leaderId : List.of(1, 2, 3)) {
      assertThat(
              IntStream.rangeClosed(1, 3)
                  .map(index -> directory.assignLoop(3 * leaderId + index, leaderId)))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void givesAShardTheLoopOnWhichItsPlannedLeaderHasTheLeastLoad() {
    ShardDirectory directory = new ShardDirectory(2);
    directory.assignLoop(1, 1);
    int busyIndex = directory.assignLoop(2, 1);
    directory.assignLoop(3, 1);
    directory.setShardLoads(
        List.of(
            new ShardLoad(1, 1, 100),
            new ShardLoad(2, 1, 5000),
            new ShardLoad(3, 1, 100),
            new ShardLoad(4, 1, 5000)));

    assertThat(directory.assignLoop(4, 9)).isNotEqualTo(busyIndex);
  }
}
