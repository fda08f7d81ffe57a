package dev.tiller.storage.wal;

import static dev.tiller.storage.wal.WalFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.storage.CorruptionException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BatchSalvageTest {
  private static final int SEED_COUNT = 200;

  @ParameterizedTest
  @CsvSource({"0, 4", "4, 2", "4, 64"})
  void recordWithTwoFlippedBitsIsReportedWithItsOriginalPayload(int offset, int byteCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      WalFixture fixture = new WalFixture(seed);
      // The first record's size moves the damaged bytes across a sector's stamp.
      fixture.appendRecord(seed);
      long position = fixture.appendRecord(100);
      fixture.appendDurableRecord(10);

      SalvageHandler handler = flipBitsAndReopen(fixture, 2, position, offset, byteCount);

      assertThat(handler.damagedRecords)
          .isEqualTo(Map.of(position, fixture.appended.remove(position)));
      assertThat(handler.intactRecords).isEqualTo(fixture.appended);
      assertThat(handler.hasLostRecords).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1008, true", "2, 4, true", "3, 64, false", "3, 1000, false"})
  void prefixIsVerifiedOnlyIfTheDamageIsLocated(int bitCount, int byteCount, boolean expected) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      WalFixture fixture = new WalFixture(seed);
      long position = fixture.appendRecord(1004);
      fixture.appendDurableRecord(10);

      SalvageHandler handler =
          flipBitsAndReopen(fixture, bitCount, position, Integer.BYTES, byteCount);

      assertThat(handler.damagedRecords).containsOnlyKeys(position);
      assertThat(handler.isPrefixVerified).isEqualTo(expected);
    }
  }

  /** The first 33 bits are the CRC's polynomial, so the checksum shows only the last. */
  @Test
  @ExpectedToFail(
      value = "The prefix has no checksum of its own",
      withExceptions = AssertionError.class)
  void damagedPrefixWithTheChecksumOfALaterBitIsNotVerified() {
    WalFixture fixture = new WalFixture(0);
    long position = fixture.appendRecord(1004);
    fixture.appendDurableRecord(10);
    fixture.appendDurableRecord(10);
    List<Long> bits = listDataBits(position, Integer.BYTES, 1000);
    IntStream.concat(BitSet.valueOf(new long[] {0x1_05ec_76f1L}).stream(), IntStream.of(4000))
        .mapToLong(bits::get)
        .forEach(bit -> fixture.flipBit(bit / Byte.SIZE, (int) (bit % Byte.SIZE)));

    SalvageHandler handler = new SalvageHandler();
    fixture.reopenLogWith(handler);

    assertThat(handler.isPrefixVerified).isFalse();
  }

  @Test
  void twoFlippedBitsInABatchHeaderLoseNoRecord() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      WalFixture fixture = new WalFixture(seed);
      long position = fixture.log.getAppendPosition();
      fixture.appendDurableRecord(100);

      SalvageHandler handler =
          flipBitsAndReopen(fixture, 2, position, 0, WalFormat.BATCH_HEADER_BYTES);

      assertThat(handler.intactRecords).isEqualTo(fixture.appended);
      assertThat(handler.hasLostRecords).isFalse();
    }
  }

  private static List<Long> listDataBits(long position, int offset, int byteCount) {
    return LongStream.iterate(position * Byte.SIZE, bit -> bit + 1)
        .filter(bit -> bit / Byte.SIZE % SETTINGS.sectorBytes() >= WalFormat.STAMP_BYTES)
        .skip((long) offset * Byte.SIZE)
        .limit((long) byteCount * Byte.SIZE)
        .boxed()
        .toList();
  }

  /** {@code offset} and {@code byteCount} select data after {@code position}, without stamps. */
  private static SalvageHandler flipBitsAndReopen(
      WalFixture fixture, int bitCount, long position, int offset, int byteCount) {
    fixture.appendDurableRecord(10);
    List<Long> bitPositions = new ArrayList<>(listDataBits(position, offset, byteCount));
    Collections.shuffle(bitPositions, fixture.random);
    for (long bit : bitPositions.subList(0, bitCount)) {
      fixture.flipBit(bit / Byte.SIZE, (int) (bit % Byte.SIZE));
    }
    SalvageHandler handler = new SalvageHandler();
    fixture.reopenLogWith(handler);
    return handler;
  }

  private static final class SalvageHandler implements RecordHandler {
    final Map<Long, ByteString> intactRecords = new HashMap<>();
    final Map<Long, ByteString> damagedRecords = new HashMap<>();
    boolean hasLostRecords;
    boolean isPrefixVerified;

    @Override
    public void onRecord(long position, ByteString payload) {
      intactRecords.put(position, payload);
    }

    @Override
    public void onDamagedBatch(CorruptionException damage) {}

    @Override
    public void onDamagedRecord(long position, ByteString payload, boolean isPrefixVerified) {
      this.isPrefixVerified = isPrefixVerified;
      damagedRecords.put(position, payload);
    }

    @Override
    public void onRecordsLost(long endPosition) {
      hasLostRecords = true;
    }
  }
}
