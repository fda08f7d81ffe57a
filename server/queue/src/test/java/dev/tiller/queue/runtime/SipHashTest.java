package dev.tiller.queue.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SipHashTest {
  @Test
  void matchesGuavaForEveryLength() {
    Random random = new Random(1);
    byte[] bytes = new byte[300];
    for (int length = 0; length <= bytes.length; length++) {
      random.nextBytes(bytes);
      long key0 = random.nextLong();
      long key1 = random.nextLong();
      long firstWord = random.nextLong();
      Hasher expected = Hashing.sipHash24(key0, key1).newHasher();
      expected.putLong(firstWord).putBytes(bytes, 0, length);

      assertThat(new SipHash(key0, key1).computeHash(firstWord, bytes, length))
          .isEqualTo(expected.hash().asLong());
    }
  }
}
