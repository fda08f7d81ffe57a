package dev.tiller.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedBlockTest {
  private static final byte VALUE_BYTES = 100;

  /** The lengths of the shared key prefix, the key and the value, and then the key. */
  private static final byte[] ENTRY_PREFIX = {0, 1, VALUE_BYTES, 'k'};

  private static final byte[] UNCOMPRESSED_TYPE = {0};

  @ParameterizedTest
  @ValueSource(ints = {2, 8, 20})
  void correctsAValueWithInterleavedDamageInThreeCopies(int flipCount) {
    byte[] value = new byte[VALUE_BYTES];
    new Random(1).nextBytes(value);
    byte[] entry = Bytes.concat(ENTRY_PREFIX, value);
    byte[] intact = Bytes.concat(entry, UNCOMPRESSED_TYPE);
    DamagedBlock block =
        new DamagedBlock("1.sst", 0, intact.length, (int) Hashing.xxh3_64().hashBytesToLong(entry));
    List<ByteString> copies = new ArrayList<>();
    for (int copyIndex = 0; copyIndex < 3; copyIndex++) {
      byte[] copy = intact.clone();
      for (int flipIndex = 0; flipIndex < flipCount; flipIndex++) {
        copy[ENTRY_PREFIX.length + 3 * flipIndex + copyIndex] ^= 1;
      }
      copies.add(ByteString.copyFrom(copy));
    }
    byte[] content = copies.get(0).toByteArray();

    assertThat(block.correctValues(content, copies)).isTrue();
    assertThat(content).isEqualTo(intact);
  }
}
