package dev.tiller.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.RouteKeyRange;
import dev.tiller.protocol.wire.Routing;
import dev.tiller.protocol.wire.ShardRoute;
import org.junit.jupiter.api.Test;

class RoutingTableTest {
  private final RoutingTable table = new RoutingTable();

  @Test
  void ignoresAViewFromBeforeASplit() {
    mergeRoute(1, 0, 50);
    mergeRoute(2, 50, 100);

    assertThat(mergeRoute(1, 0, 100)).isFalse();
    assertThat(table.findShards(0, 100))
        .extracting(ShardLocation::getShardId)
        .containsExactly(1, 2);
  }

  @Test
  void reportsNoShardUntilTheChildOfASplitIsKnown() {
    mergeRoute(1, 0, 100);

    assertThat(mergeRoute(1, 0, 50)).isTrue();
    assertThat(table.findShard(49).getShardId()).isEqualTo(1);
    assertThat(table.findShard(50)).isNull();
    assertThat(table.findShards(0, 100)).isNull();
  }

  @Test
  void narrowsTheParentWhenItLearnsOfTheChildFirst() {
    mergeRoute(1, 0, 100);
    mergeRoute(2, 50, 100);

    assertThat(table.findShard(0).getEndKey()).isEqualTo(50);
  }

  @Test
  void mergeRetiresAShardThatNoOlderViewBringsBack() {
    mergeRoute(1, 0, 50);
    mergeRoute(2, 50, 100);
    ShardLocation retired = table.findShard(50);

    assertThat(mergeRoute(1, 0, 100, 7)).isTrue();
    assertThat(mergeRoute(1, 0, 50)).isFalse();
    assertThat(mergeRoute(2, 50, 100)).isFalse();

    assertThat(table.findShards(0, 100)).extracting(ShardLocation::getShardId).containsExactly(1);
    assertThat(retired.getEndKey()).isEqualTo(retired.getStartKey());
  }

  @Test
  void splitAtARetiredKeyReplacesTheRetiredShard() {
    mergeRoute(1, 0, 50);
    mergeRoute(2, 50, 100);

    mergeRoute(3, 50, 80, 7);

    assertThat(table.findShards(0, 80)).extracting(ShardLocation::getShardId).containsExactly(1, 3);
    assertThat(table.listGaps()).extracting(RouteKeyRange::getStartKey).containsExactly(80L);
  }

  private boolean mergeRoute(int shardId, long startKey, long endKey) {
    return mergeRoute(shardId, startKey, endKey, 0);
  }

  private boolean mergeRoute(int shardId, long startKey, long endKey, long rangeVersion) {
    return table.merge(
        Routing.newBuilder()
            .addShards(
                ShardRoute.newBuilder()
                    .setShardId(shardId)
                    .setStartKey(startKey)
                    .setEndKey(endKey)
                    .setRangeVersion(rangeVersion))
            .build());
  }
}
