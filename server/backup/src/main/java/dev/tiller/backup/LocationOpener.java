package dev.tiller.backup;

import dev.tiller.protocol.wire.BackupStorage;
import java.io.IOException;

/** Opens the location that a request names. It blocks, and may be called from any thread. */
public interface LocationOpener {
  /** Throws {@link IllegalArgumentException} if {@code storage} is invalid. */
  BackupLocation openLocation(BackupStorage storage) throws IOException;
}
