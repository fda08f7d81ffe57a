package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import org.junit.jupiter.api.Test;

class TillerTest {
  @Test
  void failureOfAFileNamesItsCause() {
    assertThat(Tiller.describeFailure(new AccessDeniedException("/a/manifest")))
        .isEqualTo("/a/manifest: AccessDeniedException");
    assertThat(Tiller.describeFailure(new FileSystemException("/a", null, "Not a directory")))
        .isEqualTo("/a: Not a directory");
  }
}
