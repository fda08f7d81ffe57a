package dev.tiller.controller.backup;

import dev.tiller.backup.BackupLocation;
import dev.tiller.backup.BackupWriter;
import dev.tiller.backup.LocationOpener;
import dev.tiller.backup.ShardWriter;
import dev.tiller.controller.wire.CutShard;
import dev.tiller.controller.wire.UploadCut;
import dev.tiller.protocol.wire.BackupStorage;
import dev.tiller.shard.Row;
import dev.tiller.shard.replica.CutSource.RowCursor;
import dev.tiller.shard.replica.CutSource.ShardCut;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies one shard's cut to a file. Methods block, and one may run at a time, on any thread. */
public final class ShardUpload {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardUpload.class);

  private final LocationOpener locations;
  private final UploadCut request;
  private final ShardCut cut;
  private final RowCursor cursor;
  private final long writerId;
  private volatile @Nullable BackupLocation location;
  private @Nullable ShardWriter writer;

  /** Prepares the upload, without blocking. {@code writerId} is random. */
  public ShardUpload(LocationOpener locations, UploadCut request, ShardCut cut, long writerId) {
    this.locations = locations;
    this.request = request;
    this.cut = cut;
    this.writerId = writerId;
    cursor = cut.openRows();
  }

  /** Does not block. */
  public BackupStorage getStorage() {
    return request.getStorage();
  }

  /** Copies a page, and returns the written bytes. After the last, it also has the result. */
  public CutShard copyPage() throws IOException {
    ShardWriter output = writer;
    if (output == null) {
      location = locations.openLocation(request.getStorage());
      output =
          new BackupWriter(location, request.getBackupId())
              .createShardWriter(cut.getShardId(), cut.getRange(), writerId);
      writer = output;
    }
    List<Row> rows = cursor.readRows();
    for (Row row : rows) {
      output.writeRow(row);
    }
    CutShard.Builder progress = CutShard.newBuilder();
    if (rows.isEmpty()) {
      progress.setResult(output.commit());
    }
    return progress.setWrittenBytes(output.getWrittenBytes()).build();
  }

  /** Makes a blocked {@link #copyPage} fail. It may run at the same time as the other methods. */
  public void cancelRequests() {
    BackupLocation openLocation = location;
    if (openLocation != null) {
      openLocation.cancelRequests();
    }
  }

  /** Discards an unfinished file. */
  public void close() {
    try (BackupLocation unused = location) {
      if (writer != null) {
        writer.close();
      }
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot discard the unfinished file of shard {}: {}", cut.getShardId(), e.toString());
    }
  }
}
