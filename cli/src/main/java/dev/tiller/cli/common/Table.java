package dev.tiller.cli.common;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rows of escaped text in aligned columns. */
public final class Table {
  private static final int COLUMN_GAP = 2;

  /** A longer cell shifts the rest of its own row instead of widening every row. */
  private static final int MAX_ALIGNED_WIDTH = 60;

  private static final List<String> SIZE_UNITS = List.of("KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

  private final List<List<String>> rows = new ArrayList<>();

  /** Adds a row. A null or empty cell is shown as a hyphen. */
  public Table addRow(@Nullable Object... cells) {
    rows.add(Arrays.stream(cells).map(Table::formatCell).toList());
    return this;
  }

  /** Formats a size in binary units, such as {@code 1.5 MiB}. */
  public static String formatSize(long byteCount) {
    int exponent = (Long.SIZE - 1 - Long.numberOfLeadingZeros(byteCount)) / 10;
    return exponent <= 0
        ? byteCount + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %s",
            (double) byteCount / (1L << (10 * exponent)),
            SIZE_UNITS.get(exponent - 1));
  }

  public void printTo(PrintWriter writer) {
    int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> row : rows) {
      for (int index = 0; index < row.size(); index++) {
        widths[index] =
            Math.max(widths[index], Math.min(row.get(index).length(), MAX_ALIGNED_WIDTH));
      }
    }
    for (List<String> row : rows) {
      for (int index = 0; index < row.size() - 1; index++) {
        String cell = row.get(index);
        writer.print(cell + " ".repeat(Math.max(0, widths[index] - cell.length()) + COLUMN_GAP));
      }
      writer.print(row.get(row.size() - 1) + System.lineSeparator());
    }
    writer.flush();
  }

  private static String formatCell(@Nullable Object cell) {
    String text = Objects.toString(cell, "");
    return text.isEmpty() ? "-" : TerminalText.escapeText(text);
  }
}
