package dev.tiller.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Brokers 2 and 3 follow every shard, and broker 2 is every shard's first successor. */
class SuccessorBalancerTest {
  private final SuccessorBalancer balancer = new SuccessorBalancer();
  private final Random random = new Random(1);
  private final int[] successorIds = {2, 2, 2, 2};

  @Test
  void equalShardsAreDividedEvenlyAndStayDespiteNoise() {
    runTicks(20, 1000, 1000, 1000, 1000);

    assertThat(runTicks(1000, 1000, 1000, 1000, 1000)).isZero();
    assertThat(successorIds).containsExactlyInAnyOrder(2, 2, 3, 3);
  }

  @Test
  void hotShardGetsASuccessorOfItsOwn() {
    runTicks(50, 3000, 1000, 1000, 1000);

    assertThat(Arrays.stream(successorIds).skip(1)).doesNotContain(successorIds[0]);
  }

  @Test
  void removedShardNoLongerCounts() {
    assertThat(balancer.shouldReplaceSuccessor(1, 1000, 2, 3)).isFalse();

    balancer.removeShard(1);

    assertThat(balancer.shouldReplaceSuccessor(2, 1000, 2, 3)).isFalse();
  }

  /** Varies each shard's bytes by half, and returns the number of replaced successors. */
  private int runTicks(int tickCount, int... meanBytes) {
    int replacementCount = 0;
    for (int step = 0; step < tickCount * meanBytes.length; step++) {
      int shardId = step % meanBytes.length;
      long tickBytes = meanBytes[shardId] / 2 + random.nextInt(meanBytes[shardId]);
      int alternativeId = 5 - successorIds[shardId];
      if (balancer.shouldReplaceSuccessor(
          shardId, tickBytes, successorIds[shardId], alternativeId)) {
        successorIds[shardId] = alternativeId;
        replacementCount++;
      }
    }
    return replacementCount;
  }
}
