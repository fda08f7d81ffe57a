package dev.tiller.simulator.disk;

import dev.tiller.storage.file.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A directory whose unsynced creations and deletions a power loss may undo. */
final class SimulatedFileSystem implements FileSystem {
  private final SimulatedDisk disk;
  private final Map<String, SimulatedFile> files = new TreeMap<>();
  private final Map<String, SimulatedFile> durableFiles = new TreeMap<>();

  SimulatedFileSystem(SimulatedDisk disk) {
    this.disk = disk;
  }

  SimulatedFileSystem copyDurableContent() {
    SimulatedFileSystem copy = new SimulatedFileSystem(disk);
    durableFiles.forEach((name, file) -> copy.files.put(name, file.copyDurableContent()));
    copy.durableFiles.putAll(copy.files);
    return copy;
  }

  /** Copies the visible content to another disk, where this one's faults do not apply. */
  SimulatedFileSystem copyToDisk(SimulatedDisk target) {
    SimulatedFileSystem copy = new SimulatedFileSystem(target);
    files.forEach(
        (name, file) -> copy.files.put(name, new SimulatedFile(target, file.copyContent())));
    return copy;
  }

  /** Returns the number of files with a torn write. */
  int losePower(RandomGenerator random) {
    files.keySet().removeIf(name -> !durableFiles.containsKey(name) && random.nextBoolean());
    durableFiles.forEach(
        (name, file) -> files.computeIfAbsent(name, unused -> random.nextBoolean() ? file : null));
    persistNames();
    int tornCount = 0;
    for (SimulatedFile file : files.values()) {
      tornCount += file.losePower(random) ? 1 : 0;
    }
    return tornCount;
  }

  long getSizeBytes() {
    return files.values().stream().mapToLong(SimulatedFile::getSizeBytes).sum();
  }

  void flipBit(RandomGenerator random) {
    if (!files.isEmpty()) {
      List.copyOf(files.values()).get(random.nextInt(files.size())).flipBit(random);
    }
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public SimulatedFile openFile(String name) {
    return files.computeIfAbsent(name, unused -> new SimulatedFile(disk, new byte[0]));
  }

  @Override
  public void deleteFile(String name) {
    files.remove(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    disk.checkSync();
    persistNames();
  }

  @Override
  public byte[] readFile(String name) throws NoSuchFileException {
    SimulatedFile file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file.copyContent();
  }

  @Override
  public void replaceFile(String name, byte[] content) throws IOException {
    disk.checkFreeSpace(content.length);
    disk.checkSync();
    SimulatedFile file = new SimulatedFile(disk, content);
    files.put(name, file);
    durableFiles.put(name, file);
  }

  @Override
  public ByteBuffer allocateBuffer(int capacityBytes) {
    return ByteBuffer.allocate(capacityBytes);
  }

  private void persistNames() {
    durableFiles.clear();
    durableFiles.putAll(files);
  }
}
