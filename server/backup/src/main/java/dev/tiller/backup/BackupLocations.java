package dev.tiller.backup;

import dev.tiller.protocol.wire.BackupStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ServiceLoader;

/**
 * Opens real locations. The {@link LocationOpener} for S3 is a service, so that an embedded broker
 * does not need its libraries.
 */
public final class BackupLocations {
  /** The start of a URL of S3-compatible storage. */
  public static final String S3_PREFIX = "s3://";

  private BackupLocations() {}

  /** See {@link LocationOpener#openLocation}. */
  public static BackupLocation openLocation(BackupStorage storage) throws IOException {
    String url = storage.getUrl();
    if (url.startsWith(S3_PREFIX)) {
      return ServiceLoader.load(LocationOpener.class, LocationOpener.class.getClassLoader())
          .findFirst()
          .orElseThrow(() -> new IllegalArgumentException("this broker has no S3 client"))
          .openLocation(storage);
    }
    if (!Path.of(url).isAbsolute()) {
      throw new IllegalArgumentException(
          "a backup location must be an absolute directory or start with " + S3_PREFIX);
    }
    return new DirectoryLocation(Path.of(url));
  }
}
