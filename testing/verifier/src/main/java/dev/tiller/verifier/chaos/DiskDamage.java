package dev.tiller.verifier.chaos;

import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.Waiting;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The faults that destroy synced data on one broker. Each leaves that broker killed. */
final class DiskDamage {
  private static final Duration ROLLED_BACK_TIME = Duration.ofSeconds(5);
  private static final int MIN_DATA_FILE_BYTES = 64 << 10;
  private static final int MAX_FLIPPED_BIT_COUNT = 8;

  private final BrokerSelector selector;

  DiskDamage(BrokerSelector selector) {
    this.selector = selector;
  }

  ActiveFault wipeDisk() {
    ChaosBroker broker = selector.drawDiskTarget();
    Directories.deleteRecursively(killBroker(broker));
    broker.setCorrupted(false);
    return ActiveFault.withoutUndo(broker.toString());
  }

  /** Restores a copy that lacks what the broker acknowledged after it was taken. */
  ActiveFault rollBackDisk() throws IOException {
    ChaosBroker broker = selector.drawDiskTarget();
    Path directory = broker.getLocalBroker().getDataDirectory();
    Path copy = directory.resolveSibling("rollback-copy");
    broker.getLocalBroker().getProcess().pause();
    copyDirectory(directory, copy);
    broker.getLocalBroker().getProcess().resume();
    Waiting.sleep(ROLLED_BACK_TIME);
    Directories.deleteRecursively(killBroker(broker));
    Files.move(copy, directory);
    return ActiveFault.withoutUndo(broker.toString());
  }

  /** Flips bits in one file or all, or truncates or deletes one. */
  ActiveFault corruptFiles() throws IOException {
    ChaosBroker broker = selector.drawDiskTarget();
    Path directory = killBroker(broker);
    broker.setCorrupted(true);
    List<Path> files =
        listPaths(directory).stream()
            .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
            .toList();
    // Most log segments are spare, so damage to one file rarely hits a live record.
    if (selector.random().nextInt(4) == 0) {
      for (Path file : files) {
        if (file.toFile().length() >= MIN_DATA_FILE_BYTES) {
          flipBits(file, selector.random());
        }
      }
      return ActiveFault.withoutUndo(broker + ", every large file has flipped bits");
    }
    Path file = selector.drawElement(files);
    String damage = damageFile(file, selector.random());
    return ActiveFault.withoutUndo(broker + ", " + directory.relativize(file) + " " + damage);
  }

  /** Returns the data directory, with no undo log that could later apply to replaced files. */
  private Path killBroker(ChaosBroker broker) {
    broker.kill();
    broker.discardUnsyncedWrites(new Random(0), 0);
    return broker.getLocalBroker().getDataDirectory();
  }

  private static String damageFile(Path path, Random random) throws IOException {
    int choice = random.nextInt(5);
    if (choice == 0) {
      Files.delete(path);
      return "deleted";
    }
    if (choice == 1) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        file.setLength(random.nextLong(file.length()));
        return "truncated to " + file.length() + " bytes";
      }
    }
    flipBits(path, random);
    return "has flipped bits";
  }

  private static void flipBits(Path path, Random random) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      for (int count = random.nextInt(MAX_FLIPPED_BIT_COUNT); count >= 0; count--) {
        long offset = random.nextLong(file.length());
        file.seek(offset);
        int value = file.read();
        file.seek(offset);
        file.write(value ^ (1 << random.nextInt(Byte.SIZE)));
      }
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    for (Path path : listPaths(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  /** Each directory precedes its content. */
  private static List<Path> listPaths(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    }
  }
}
