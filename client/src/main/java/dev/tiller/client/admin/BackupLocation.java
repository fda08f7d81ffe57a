package dev.tiller.client.admin;

import org.jspecify.annotations.Nullable;

/**
 * Where backups are stored. Every broker must reach it.
 *
 * @param url an absolute directory, or {@code s3://BUCKET/PREFIX}
 * @param s3Access null for a directory
 */
public record BackupLocation(String url, @Nullable S3Access s3Access) {
  /**
   * The server of an S3 location, and the credentials that the brokers get for one operation.
   *
   * @param endpoint such as {@code https://s3.eu-west-1.amazonaws.com}
   * @param sessionToken empty unless the credentials are temporary
   */
  public record S3Access(
      String endpoint,
      String region,
      String accessKeyId,
      String secretAccessKey,
      String sessionToken) {
    /** Omits the credentials. */
    @Override
    public String toString() {
      return endpoint + " in " + region;
    }
  }

  /** Returns the location of a directory that all brokers have under this absolute path. */
  public static BackupLocation ofDirectory(String path) {
    return new BackupLocation(path, null);
  }
}
