package dev.tiller.queue.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.tiller.shard.KeyRange;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyIndexTest {
  private final Random random = new Random(1);
  private final KeyIndex index = new KeyIndex(random);
  private final QueueState queue = new QueueState(0, new KeyRange(0, 2), () -> 0);

  @Test
  void matchesHashMapWhileItGrowsAndShrinks() {
    Map<Integer, KeyEntry> expected = new HashMap<>();
    for (int step = 0; step < 40_000; step++) {
      int number = random.nextInt(1000);
      byte[] key = Ints.toByteArray(number / 2);
      // Few distinct hashes give long probe sequences, and equal hashes for different keys.
      int hash = index.computeHash(number % 2, key) | ~0x7f8;
      boolean growing = step / 10_000 % 2 == 0;

      KeyEntry entry = index.findEntry(number % 2, key, hash);

      assertThat(entry).isSameAs(expected.get(number));
      if (entry != null) {
        index.removeEntry(entry);
        expected.remove(number);
      } else if (growing) {
        entry = new KeyEntry(number % 2, key, hash, queue);
        index.addEntry(entry);
        expected.put(number, entry);
      }
    }
  }

  @Test
  void hashDependsOnKeyBytesAndSecret() {
    KeyIndex otherIndex = new KeyIndex(random);

    IntStream hashes =
        IntStream.range(0, 100)
            .mapToObj(Ints::toByteArray)
            .flatMapToInt(
                key -> IntStream.of(index.computeHash(0, key), otherIndex.computeHash(0, key)));

    assertThat(hashes).doesNotHaveDuplicates();
  }
}
