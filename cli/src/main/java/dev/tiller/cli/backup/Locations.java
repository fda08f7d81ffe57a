package dev.tiller.cli.backup;

import dev.tiller.backup.BackupLocations;
import dev.tiller.client.admin.BackupLocation;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;

/** Parses the LOCATION of a command. */
public final class Locations {
  /** The description of every option that takes a location. */
  public static final String DESCRIPTION =
      "A directory or s3://BUCKET/PREFIX. S3 needs AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and"
          + " AWS_SECRET_ACCESS_KEY, and reads AWS_REGION and AWS_SESSION_TOKEN.";

  private static final String DEFAULT_REGION = "us-east-1";

  private Locations() {}

  /**
   * Resolves a directory against the working directory, and takes S3 access from the environment.
   */
  public static BackupLocation parseLocation(String text) {
    return parseLocation(text, System.getenv());
  }

  static BackupLocation parseLocation(String text, Map<String, String> environment) {
    if (text.startsWith(BackupLocations.S3_PREFIX)) {
      String endpoint = requireVariable(environment, "AWS_ENDPOINT_URL");
      // The brokers write both to their audit logs.
      if (endpoint.contains("@") || text.matches("s3://[^/]*@.*")) {
        throw new IllegalArgumentException(
            "AWS_ENDPOINT_URL and the S3 location must not contain credentials");
      }
      return new BackupLocation(
          text,
          new BackupLocation.S3Access(
              endpoint,
              environment.getOrDefault("AWS_REGION", DEFAULT_REGION),
              requireVariable(environment, "AWS_ACCESS_KEY_ID"),
              requireVariable(environment, "AWS_SECRET_ACCESS_KEY"),
              environment.getOrDefault("AWS_SESSION_TOKEN", "")));
    }
    if (text.isBlank() || text.contains("://") || text.toLowerCase(Locale.ROOT).startsWith("s3:")) {
      throw new IllegalArgumentException(
          "a backup location must be a directory or start with " + BackupLocations.S3_PREFIX);
    }
    return BackupLocation.ofDirectory(Path.of(text).toAbsolutePath().normalize().toString());
  }

  private static String requireVariable(Map<String, String> environment, String name) {
    String value = environment.getOrDefault(name, "").strip();
    if (value.isEmpty()) {
      throw new IllegalArgumentException("an S3 location needs the environment variable " + name);
    }
    return value;
  }
}
