package dev.tiller.controller.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The version number of this release, which the build writes to a resource. */
final class ReleaseVersion {
  static final String CURRENT = readVersion();

  private ReleaseVersion() {}

  private static String readVersion() {
    try {
      return Resources.toString(Resources.getResource(ReleaseVersion.class, "release.txt"), UTF_8)
          .strip();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
