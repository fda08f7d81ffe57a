package dev.tiller.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.storage.directory.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoppedDirectoryTest {
  @TempDir Path temporaryDirectory;
  private Path root;

  @BeforeEach
  void createDataDirectory() throws IOException {
    root = temporaryDirectory.toRealPath().resolve("broker 1");
    DataDirectory.open(root).close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ro,norecovery", "ro,nouuid,norecovery,inode64", "ro,rescue=nologreplay"})
  void mountWithoutItsJournalIsRefused(String options) {
    for (Path mountPoint : List.of(root.getParent(), root, root.resolve("store/wal"))) {
      assertThatThrownBy(() -> openDirectory(formatMount(mountPoint, options)))
          .hasMessageContaining(root + " is mounted without its journal");
    }
  }

  @Test
  void onlyTheDirectorysOwnMountCounts() throws IOException {
    String replayedMount = formatMount(root, "ro");

    openDirectory(formatMount(root.resolveSibling("broker"), "ro,norecovery"));
    openDirectory(replayedMount + formatMount(root.getParent(), "ro,norecovery"));
    openDirectory(formatMount(root, "ro,norecovery") + replayedMount);
    new StoppedDirectory(root, MountTable.readTable()).close();
  }

  @Test
  void modificationTimeNeedsNoOtherEntryOfTheVolume() throws IOException {
    // Unlike a missing permission, a cycle also fails the traversal for root.
    Files.createSymbolicLink(root.resolve("lost+found"), root);

    try (StoppedDirectory directory = new StoppedDirectory(root, new MountTable(""))) {
      assertThat(directory.readModificationTime()).isAfter(Instant.EPOCH);
    }
  }

  @Test
  void installerRefusesAnArgumentWithoutADataDirectory() throws IOException {
    Path mountPoint = Files.createDirectory(root.resolveSibling("unmounted"));

    assertThatThrownBy(() -> RecoveryInstaller.findDataDirectories(List.of(root, mountPoint)))
        .hasMessageContaining("found no data directory in [" + mountPoint + "]");
    assertThat(RecoveryInstaller.findDataDirectories(List.of(root, root.getParent())))
        .containsExactly(root);
  }

  @Test
  void installerAcceptsAnyUserWhoCanWriteAStoreOfRoot() {
    assertThat(RecoveryInstaller.isBrokerUser(() -> "tiller", () -> "root")).isTrue();
    assertThat(RecoveryInstaller.isBrokerUser(() -> "root", () -> "tiller")).isFalse();
  }

  @Test
  void installerRefusesTheDirectoryOfAnotherUser() throws IOException {
    assumeTrue(Files.getAttribute(root, "unix:uid").equals(0), "only root can change an owner");
    Files.setAttribute(DataDirectory.resolveStore(root), "unix:uid", 7400);

    assertThatThrownBy(() -> RecoveryInstaller.findDataDirectories(List.of(root)))
        .hasMessageContaining("run the command as that user");
    assertThat(root).isDirectoryNotContaining("glob:**.tmp");
  }

  private void openDirectory(String mounts) throws IOException {
    new StoppedDirectory(root, new MountTable(formatMount(root.getRoot(), "rw") + mounts)).close();
  }

  private static String formatMount(Path mountPoint, String options) {
    return "36 35 7:0 / %s ro,relatime shared:1 - ext4 /dev/loop0 %s\n"
        .formatted(mountPoint.toString().replace(" ", "\\040"), options);
  }
}
