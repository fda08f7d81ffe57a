package dev.tiller.controller.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.backup.LocationOpener;
import dev.tiller.controller.wire.LoadBackup;
import dev.tiller.protocol.wire.BackupStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BackupLoadTest {
  private final List<Runnable> blockedTasks = new ArrayList<>();
  private final LocationOpener locations =
      storage -> {
        throw new IOException("the location has answered");
      };
  private final BackupEnvironment environment =
      new BackupEnvironment(
          blockedTasks::add, new StorageTaskLimit(), null, locations, null, null, null);

  @Test
  void loadsFromAHungLocationAreRefusedUntilItAnswers() {
    for (int index = 0; index < 100; index++) {
      abandonLoad("/hung");
    }

    // Each of these loads can block eight threads.
    assertThat(blockedTasks).hasSize(4);
    assertThatThrownBy(() -> abandonLoad("/hung").getNow(null))
        .hasMessageContaining("32 blocked operations on this backup location");
    assertThat(abandonLoad("/other")).isNotDone();

    List.copyOf(blockedTasks).forEach(Runnable::run);
    assertThat(abandonLoad("/hung")).isNotDone();
  }

  private CompletableFuture<BackupCatalog> abandonLoad(String url) {
    BackupStorage storage = BackupStorage.newBuilder().setUrl(url).build();
    BackupLoad load =
        new BackupLoad(environment, LoadBackup.newBuilder().setStorage(storage).build());
    load.discardRows();
    return load.getResult();
  }
}
