package dev.tiller.backup;

import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * The IDs of backups, such as {@code 20270109-225615-042-5f3a9c01}. They sort in the order in which
 * their location got them, whatever the clocks said.
 */
public final class BackupIds {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss-SSS").withZone(ZoneOffset.UTC);
  private static final Pattern ID_PATTERN = Pattern.compile("\\d{8}-\\d{6}-\\d{3}-[0-9a-f]{8}");

  private BackupIds() {}

  /** Returns the ID of a backup that starts at the wall clock time {@code createdAtMs}. */
  public static String createId(long createdAtMs, int randomBits) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(createdAtMs))
        + "-"
        + HexFormat.of().toHexDigits(randomBits);
  }

  /** Like {@link #createId}, but the ID exceeds those of {@code location}. It blocks. */
  public static String createNextId(BackupLocation location, long createdAtMs, int randomBits)
      throws IOException {
    long timeMs = createdAtMs;
    for (String backupId : BackupReader.listBackupIds(location)) {
      try {
        String time = backupId.substring(0, backupId.lastIndexOf('-'));
        timeMs = Math.max(timeMs, TIME_FORMAT.parse(time, Instant::from).toEpochMilli() + 1);
        break;
      } catch (DateTimeParseException e) {
        // No backup has created that directory.
      }
    }
    return createId(timeMs, randomBits);
  }

  /** Returns whether {@code text} has the form of an ID. */
  public static boolean isValid(String text) {
    return ID_PATTERN.matcher(text).matches();
  }
}
