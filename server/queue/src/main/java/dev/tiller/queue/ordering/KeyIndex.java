package dev.tiller.queue.ordering;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tiller.queue.runtime.SipHash;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of entries with linear probing. Clients can compute route keys, so the hash function
 * has a secret key: otherwise they could make all their ordering keys collide.
 */
final class KeyIndex {
  private static final int MIN_CAPACITY = 64;
  private static final int MAX_SLOTS_PER_ENTRY = 16;

  private final SipHash hashFunction;

  /** 0 marks an empty slot. A probe reads only the entries whose hash matches. */
  private int[] hashes = new int[MIN_CAPACITY];

  private @Nullable KeyEntry[] entries = new KeyEntry[MIN_CAPACITY];
  private int entryCount;

  KeyIndex(RandomGenerator random) {
    hashFunction = new SipHash(random.nextLong(), random.nextLong());
  }

  int computeHash(long routeKey, byte[] key) {
    return (int) hashFunction.computeHash(routeKey, key, key.length) | Integer.MIN_VALUE;
  }

  @Nullable KeyEntry findEntry(long routeKey, byte[] key, int hash) {
    int mask = hashes.length - 1;
    for (int slot = hash & mask; hashes[slot] != 0; slot = (slot + 1) & mask) {
      KeyEntry entry = hashes[slot] == hash ? entries[slot] : null;
      if (entry != null && entry.routeKey == routeKey && Arrays.equals(entry.key, key)) {
        return entry;
      }
    }
    return null;
  }

  /** Adds an entry whose key is absent. */
  void addEntry(KeyEntry entry) {
    if (++entryCount > hashes.length / 2) {
      resizeTable(2 * hashes.length);
    }
    insertEntry(entry, entry.hash);
  }

  void removeEntry(KeyEntry entry) {
    int mask = hashes.length - 1;
    int freeSlot = entry.hash & mask;
    for (; entries[freeSlot] != entry; freeSlot = (freeSlot + 1) & mask) {
      checkState(hashes[freeSlot] != 0, "the removed entry is not in the index");
    }
    for (int slot = (freeSlot + 1) & mask; hashes[slot] != 0; slot = (slot + 1) & mask) {
      // An entry moves back if its probe sequence includes the free slot.
      if (((slot - hashes[slot]) & mask) >= ((slot - freeSlot) & mask)) {
        hashes[freeSlot] = hashes[slot];
        entries[freeSlot] = entries[slot];
        freeSlot = slot;
      }
    }
    hashes[freeSlot] = 0;
    entries[freeSlot] = null;
    if (--entryCount < hashes.length / MAX_SLOTS_PER_ENTRY && hashes.length > MIN_CAPACITY) {
      resizeTable(hashes.length / 2);
    }
  }

  private void insertEntry(KeyEntry entry, int hash) {
    int mask = hashes.length - 1;
    int slot = hash & mask;
    while (hashes[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    hashes[slot] = hash;
    entries[slot] = entry;
  }

  private void resizeTable(int capacity) {
    int[] oldHashes = hashes;
    @Nullable KeyEntry[] oldEntries = entries;
    hashes = new int[capacity];
    entries = new KeyEntry[capacity];
    for (int slot = 0; slot < oldHashes.length; slot++) {
      if (oldHashes[slot] != 0) {
        insertEntry(requireNonNull(oldEntries[slot]), oldHashes[slot]);
      }
    }
  }
}
