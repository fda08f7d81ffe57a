package dev.tiller.replication.rows;

import com.google.common.collect.AbstractIterator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of {@link RowRecords} in key order, as a list of sorted pages. It has no object per
 * row, so the garbage collector neither traces nor copies one. Every address in it must refer to a
 * record that has not been removed. Not thread-safe.
 */
final class OrderedIndex {
  private static final int MAX_PAGE_SIZE = 128;

  private final RowRecords records;

  /** Only a sole page may be empty. */
  private final List<IntArrayList> pages = new ArrayList<>(List.of(new IntArrayList()));

  OrderedIndex(RowRecords records) {
    this.records = records;
  }

  /** Adds the address of a record whose key is not in the index. */
  void addAddress(int address) {
    IntPredicate isBelow = other -> records.compareKeys(other, address) < 0;
    int pageIndex = findPageIndex(isBelow);
    IntArrayList page = pages.get(pageIndex);
    page.add(findIndex(page, isBelow), address);
    if (page.size() == MAX_PAGE_SIZE) {
      pages.add(pageIndex + 1, new IntArrayList(page.subList(MAX_PAGE_SIZE / 2, MAX_PAGE_SIZE)));
      page.size(MAX_PAGE_SIZE / 2);
    }
  }

  /** Removes an address that is in the index. */
  void removeAddress(int address) {
    IntPredicate isBelow = other -> records.compareKeys(other, address) < 0;
    int pageIndex = findPageIndex(isBelow);
    IntArrayList page = pages.get(pageIndex);
    if (page.removeInt(findIndex(page, isBelow)) != address) {
      throw new IllegalStateException("address " + address + " is not in the index");
    }
    if (page.isEmpty() && pages.size() > 1) {
      pages.remove(pageIndex);
    }
  }

  /** Iterates over copies of the keys in {@code [fromKey, toKey)}, until the next change. */
  Iterator<byte[]> iterateKeys(byte[] fromKey, byte[] toKey) {
    IntPredicate isBelow = address -> records.compareKey(address, fromKey) < 0;
    return new AbstractIterator<>() {
      private int pageIndex = findPageIndex(isBelow);
      private int index = findIndex(pages.get(pageIndex), isBelow);

      @Override
      protected byte @Nullable [] computeNext() {
        if (index == pages.get(pageIndex).size()) {
          if (++pageIndex == pages.size()) {
            return endOfData();
          }
          index = 0;
        }
        int address = pages.get(pageIndex).getInt(index++);
        return records.compareKey(address, toKey) < 0
            ? records.viewKey(address).toByteArray()
            : endOfData();
      }
    };
  }

  /** Returns the index of the first page that is not entirely below, or else of the last page. */
  private int findPageIndex(IntPredicate isBelow) {
    return countLeadingMatches(pages.size() - 1, index -> isBelow.test(pages.get(index).topInt()));
  }

  private static int findIndex(IntArrayList page, IntPredicate isBelow) {
    return countLeadingMatches(page.size(), index -> isBelow.test(page.getInt(index)));
  }

  /** Binary search over the indexes below {@code count}, of which only a prefix matches. */
  private static int countLeadingMatches(int count, IntPredicate matches) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (matches.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
