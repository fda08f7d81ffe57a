package dev.tiller.broker.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.transport.buffer.BufferPool;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HugePageSlabsTest {
  @Test
  void slabsOfSeveralRegionsAreDirectBigEndianAndDisjoint() {
    List<ByteBuffer> slabs = Stream.generate(new HugePageSlabs()).limit(70).toList();
    int lastOffset = BufferPool.SLAB_BYTES - Integer.BYTES;

    for (int index = 0; index < slabs.size(); index++) {
      slabs.get(index).putInt(0, index).putInt(lastOffset, -index);
    }

    for (int index = 0; index < slabs.size(); index++) {
      ByteBuffer slab = slabs.get(index);
      assertThat(slab.isDirect()).isTrue();
      assertThat(slab.capacity()).isEqualTo(BufferPool.SLAB_BYTES);
      assertThat(slab.get(Integer.BYTES - 1)).isEqualTo((byte) index);
      assertThat(slab.getInt(lastOffset)).isEqualTo(-index);
    }
  }
}
