package dev.tiller.transport.buffer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BufferPoolTest {
  private final BufferPool pool = new BufferPool(16L * BufferPool.SLAB_BYTES);

  @Test
  void lastReleaseInvalidatesSlicesAndPoisonsViews() {
    SharedBuffer buffer = pool.allocate(100);
    buffer.putLong(8, 42);
    SharedBuffer slice = buffer.slice(8, 8).retain();
    ByteBuffer view = slice.asByteBuffer(0, 8);
    buffer.release();
    assertThat(slice.getLong(0)).isEqualTo(42);
    assertThatThrownBy(() -> slice.getLong(1)).isInstanceOf(IndexOutOfBoundsException.class);

    slice.release();

    assertThat(view.get(7)).isEqualTo(Allocation.POISON);
    assertThatThrownBy(() -> slice.getByte(0)).isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(slice::retain).hasMessageContaining("already released");
    assertThatThrownBy(buffer::release).hasMessageContaining("already released");
  }

  @Test
  void exhaustedPoolUsesTheHeapUntilAnotherSizeClassReturnsSlabs() {
    List<SharedBuffer> buffers =
        IntStream.range(0, 256).mapToObj(unused -> pool.allocate(65_536)).toList();
    assertThat(pool.allocate(10).asByteBuffer(0, 10).isDirect()).isFalse();

    buffers.forEach(SharedBuffer::release);

    assertThat(pool.allocate(10).asByteBuffer(0, 10).isDirect()).isTrue();
    assertThat(pool.getHeapAllocatedBytes()).isEqualTo(10);
  }

  @Test
  void concurrentAllocationsDoNotOverlapAndEndedThreadsReturnTheirCaches() throws Exception {
    List<FutureTask<Integer>> tasks =
        IntStream.range(0, 4)
            .mapToObj(seed -> new FutureTask<>(() -> allocateAndReleaseRandomly(seed), seed))
            .toList();
    List<Thread> threads =
        List.of(
            new Thread(tasks.get(0)),
            new Thread(tasks.get(1)),
            new FastThreadLocalThread(tasks.get(2)),
            new FastThreadLocalThread(tasks.get(3)));
    threads.forEach(Thread::start);
    for (FutureTask<Integer> task : tasks) {
      threads.get(task.get()).join();
    }
    assertThat(pool.getUsedBytes()).isZero();
  }

  private void allocateAndReleaseRandomly(int seed) {
    Random random = new Random(seed);
    List<SharedBuffer> buffers = new ArrayList<>();
    List<Long> expectedValues = new ArrayList<>();
    for (int step = 0; step < 5000 || !buffers.isEmpty(); step++) {
      if (step < 5000 && random.nextInt(200) >= buffers.size()) {
        SharedBuffer buffer = pool.allocate(16 + random.nextInt(1 << random.nextInt(19)));
        long value = random.nextLong();
        buffer.putLong(0, value);
        buffer.putLong(buffer.getLength() - Long.BYTES, value);
        buffers.add(buffer);
        expectedValues.add(value);
      } else {
        int index = random.nextInt(buffers.size());
        SharedBuffer buffer = buffers.remove(index);
        assertThat(expectedValues.remove(index))
            .isEqualTo(buffer.getLong(0))
            .isEqualTo(buffer.getLong(buffer.getLength() - Long.BYTES));
        buffer.release();
      }
    }
  }
}
