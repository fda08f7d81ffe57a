package dev.tiller.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The mounts of this process, in the format of proc_pid_mountinfo(5). */
final class MountTable {
  private static final Path MOUNT_INFO = Path.of("/proc/self/mountinfo");
  private static final int MOUNT_POINT_FIELD = 4;
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  /** ext4 shows {@code noload} as {@code norecovery}, and Btrfs has {@code rescue=nologreplay}. */
  private static final Set<String> NO_REPLAY_OPTIONS = Set.of("norecovery", "nologreplay");

  private final List<String> lines;

  MountTable(String mountInfo) {
    lines = mountInfo.lines().toList();
  }

  /** Returns an empty table on a system other than Linux. */
  static MountTable readTable() throws IOException {
    return new MountTable(
        Files.exists(MOUNT_INFO) ? new String(Files.readAllBytes(MOUNT_INFO), UTF_8) : "");
  }

  /** Returns the option, if any, by which the mount of {@code realPath} ignores its journal. */
  Optional<String> findNoReplayOption(Path realPath) {
    String prefix = "";
    String options = "";
    for (String line : lines) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      String mountPoint = unescapeField(fields.get(MOUNT_POINT_FIELD));
      String candidate = mountPoint.endsWith("/") ? mountPoint : mountPoint + "/";
      // A later mount on the same directory hides the earlier one.
      if ((realPath + "/").startsWith(candidate) && candidate.length() >= prefix.length()) {
        prefix = candidate;
        options = fields.get(fields.size() - 1);
      }
    }
    return Splitter.onPattern("[,=:]")
        .splitToStream(options)
        .filter(NO_REPLAY_OPTIONS::contains)
        .findFirst();
  }

  private static String unescapeField(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), 8))));
  }
}
