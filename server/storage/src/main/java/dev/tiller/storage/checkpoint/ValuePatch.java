package dev.tiller.storage.checkpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Bytes from another store that may belong at {@code offset} in a damaged block. Stores with equal
 * rows have equal values, but different sequence numbers and block boundaries.
 */
record ValuePatch(int offset, ByteString bytes) {
  /** The caller tries every combination. */
  private static final int MAX_PATCH_COUNT = 14;

  /** Differences that are at most this far apart form one patch. */
  private static final int MAX_GAP_BYTES = 8;

  /** The maximum gap with which each differing byte is a separate patch. */
  private static final int NO_MERGING = -1;

  private record Value(int offset, int length) {}

  /** The bytes of a reference that differ least from a value, in {@code distance} positions. */
  private record Match(Value value, ByteString bytes, int distance) {}

  /** Returns alternative sets of patches. A combination within one set may correct the block. */
  static List<List<ValuePatch>> findPatchSets(byte[] block, List<ByteString> references) {
    List<byte[]> referenceArrays = references.stream().map(ByteString::toByteArray).toList();
    List<Match> matches = new ArrayList<>();
    List<Match> majorities = new ArrayList<>();
    for (Value value : parseValues(block)) {
      List<Match> copies =
          referenceArrays.stream()
              .map(reference -> findMatch(block, value, reference))
              .filter(match -> 2 * match.distance() <= value.length())
              .toList();
      matches.addAll(copies);
      majorities.add(computeMajority(block, value, copies));
    }
    return List.of(
        selectPatches(block, majorities, Integer.MAX_VALUE),
        // The matches can be of another, similar value, so that only some of their bytes apply.
        selectPatches(block, majorities, NO_MERGING),
        selectPatches(block, matches, MAX_GAP_BYTES));
  }

  /** Returns {@code value} with each byte replaced on which two copies agree against the block. */
  private static Match computeMajority(byte[] block, Value value, List<Match> copies) {
    byte[] majority = Arrays.copyOfRange(block, value.offset(), value.offset() + value.length());
    int distance = 0;
    for (int index = 0; index < majority.length; index++) {
      Set<Byte> alternatives = new HashSet<>();
      for (Match copy : copies) {
        byte alternative = copy.bytes().byteAt(index);
        if (alternative != majority[index] && !alternatives.add(alternative)) {
          majority[index] = alternative;
          distance++;
          break;
        }
      }
    }
    return new Match(value, ByteString.copyFrom(majority), distance);
  }

  /** Returns the differences of the block from {@code matches}, most similar values first. */
  private static List<ValuePatch> selectPatches(
      byte[] block, List<Match> matches, int maxGapBytes) {
    return matches.stream()
        .sorted(
            Comparator.comparingDouble(match -> (double) match.distance() / match.value().length()))
        .flatMap(match -> listDifferences(block, match, maxGapBytes).stream())
        .distinct()
        .limit(MAX_PATCH_COUNT)
        .toList();
  }

  /**
   * Returns the values up to the first malformed entry. An entry has varints for the lengths of the
   * shared key prefix, the rest of the key and the value, and then the last two.
   */
  private static List<Value> parseValues(byte[] block) {
    List<Value> values = new ArrayList<>();
    CodedInputStream input = CodedInputStream.newInstance(block);
    try {
      while (true) {
        input.readRawVarint32();
        int keyLength = input.readRawVarint32();
        int valueLength = input.readRawVarint32();
        input.skipRawBytes(keyLength);
        input.skipRawBytes(valueLength);
        values.add(new Value(input.getTotalBytesRead() - valueLength, valueLength));
      }
    } catch (IOException malformedEntry) {
      return values;
    }
  }

  private static Match findMatch(byte[] block, Value value, byte[] reference) {
    Match best = new Match(value, ByteString.EMPTY, value.length());
    for (int start = 0; start + value.length() <= reference.length; start++) {
      int distance = 0;
      for (int index = 0; index < value.length() && distance < best.distance(); index++) {
        distance += block[value.offset() + index] == reference[start + index] ? 0 : 1;
      }
      if (distance < best.distance()) {
        best = new Match(value, ByteString.copyFrom(reference, start, value.length()), distance);
      }
    }
    return best;
  }

  private static List<ValuePatch> listDifferences(byte[] block, Match match, int maxGapBytes) {
    List<ValuePatch> patches = new ArrayList<>();
    int valueOffset = match.value().offset();
    int startIndex = 0;
    int endIndex = 0;
    for (int index = 0; index < match.bytes().size(); index++) {
      if (block[valueOffset + index] != match.bytes().byteAt(index)) {
        if (patches.isEmpty() || index - endIndex > maxGapBytes) {
          startIndex = index;
        } else {
          patches.remove(patches.size() - 1);
        }
        endIndex = index + 1;
        patches.add(
            new ValuePatch(
                valueOffset + startIndex, match.bytes().substring(startIndex, endIndex)));
      }
    }
    return patches;
  }
}
