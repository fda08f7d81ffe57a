package dev.tiller.controller.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.backup.LocationOpener;
import dev.tiller.controller.backup.BackupEnvironment;
import dev.tiller.controller.backup.StorageTaskLimit;
import dev.tiller.controller.wire.UploadCut;
import dev.tiller.protocol.wire.BackupStorage;
import dev.tiller.shard.KeyRange;
import dev.tiller.shard.replica.CutSource;
import dev.tiller.testsupport.ManualEventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CutUploaderTest {
  private static final int SHARD_ID = 1;
  private static final String OPEN_ERROR = "the location has answered";

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Runnable> blockedTasks = new ArrayList<>();
  private final LocationOpener locations =
      storage -> {
        throw new IOException(OPEN_ERROR);
      };
  private final BackupEnvironment backups =
      new BackupEnvironment(
          this::executeTask, new StorageTaskLimit(), null, locations, new EmptyCut(), null, null);
  private final CutUploader uploader =
      new CutUploader(
          new AgentEnvironment(loop, null, new SplittableRandom(1), null, null, null, backups));
  private boolean isBlocking;
  private long cutNumber;

  @Test
  void hungLocationIsRefusedUntilItAnswersAndOthersAreNot() {
    abandonUploads("/hung", 32);

    assertThat(startUpload("/hung", false)).contains("32 blocked operations on this backup");
    assertThat(startUpload("/healthy", false)).isEqualTo(OPEN_ERROR);

    List.copyOf(blockedTasks).forEach(Runnable::run);
    assertThat(startUpload("/hung", false)).isEqualTo(OPEN_ERROR);
  }

  @Test
  void allHungLocationsShareALimit() {
    for (int index = 0; index < 8; index++) {
      abandonUploads("/hung/" + index, 16);
    }

    assertThat(startUpload("/hung/8", false)).contains("128 blocked operations on all backup");
    assertThat(blockedTasks).hasSize(128);
    assertThatThrownBy(backups.submitTask(createStorage("/hung/8"), location -> 0)::join)
        .hasMessageContaining("128 blocked operations");
  }

  @Test
  void finishedUploadsDoNotCount() {
    for (int index = 0; index < 200; index++) {
      assertThat(startUpload("/healthy", false)).isEqualTo(OPEN_ERROR);
    }
  }

  private void abandonUploads(String url, int uploadCount) {
    for (int index = 0; index < uploadCount; index++) {
      assertThat(startUpload(url, true)).isEmpty();
    }
  }

  /** Cancels the previous upload, and returns the error of the new one. */
  private String startUpload(String url, boolean isHung) {
    UploadCut request =
        UploadCut.newBuilder()
            .setCutNumber(++cutNumber)
            .addShardIds(SHARD_ID)
            .setStorage(createStorage(url))
            .build();
    uploader.handleRequest(request);
    isBlocking = isHung;
    loop.runUntilIdle();
    isBlocking = false;
    return uploader.handleRequest(request).getShards(0).getError();
  }

  private void executeTask(Runnable task) {
    if (isBlocking) {
      blockedTasks.add(task);
    } else {
      task.run();
    }
  }

  private static BackupStorage createStorage(String url) {
    return BackupStorage.newBuilder().setUrl(url).build();
  }

  /** A cut that has one shard without rows. */
  private static final class EmptyCut implements CutSource, CutSource.ShardCut {
    @Override
    public int getShardId() {
      return SHARD_ID;
    }

    @Override
    public KeyRange getRange() {
      return new KeyRange(0, 1);
    }

    @Override
    public long getSizeBytes() {
      return 0;
    }

    @Override
    public RowCursor openRows() {
      return List::of;
    }

    @Override
    public long getLastCutNumber() {
      return 0;
    }

    @Override
    public List<ShardCut> listCuts(long cutNumber) {
      return List.of(this);
    }

    @Override
    public long recordCopiedBytes(long sizeBytes) {
      return Long.MAX_VALUE;
    }

    @Override
    public void releaseCuts(long cutNumber) {}
  }
}
