package dev.tiller.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.cli.security.SecurityDirectory;
import dev.tiller.cli.security.SecurityFiles;
import dev.tiller.transport.netty.TlsContexts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateReloaderTest {
  private static final String ADDRESS = "127.0.0.1:7400";
  private static final String ADDED_ADDRESS = "127.0.0.2:7400";

  @TempDir private Path directory;
  private SecurityFiles files;
  private SecurityDirectory brokerDirectory;
  private CertificateReloader reloader;

  @BeforeEach
  void createReloader() throws Exception {
    files = new SecurityFiles(directory);
    files.createFiles(List.of("127.0.0.1"), Duration.ofDays(2));
    brokerDirectory = files.getBrokerDirectory();
    reloader = new CertificateReloader(brokerDirectory, ADDRESS);
  }

  @Test
  void existingContextsServeARenewedCertificate() throws Exception {
    TlsContexts contexts = reloader.createContexts();
    files.renewCertificate(List.of("127.0.0.1", "127.0.0.2"), Duration.ofDays(100));
    assertThatThrownBy(() -> TlsSelfTest.checkHandshake(contexts, ADDED_ADDRESS))
        .isInstanceOf(IllegalArgumentException.class);

    reloader.reloadCertificate();

    TlsSelfTest.checkHandshake(contexts, ADDED_ADDRESS);
    assertThat(reloader.getRemainingValidity().toDays()).isEqualTo(99);
  }

  @Test
  void expiredCertificateIsNotLoaded() throws Exception {
    files.renewCertificate(List.of("127.0.0.1"), Duration.ofMinutes(-1));

    assertPreviousCertificateIsKept();
  }

  @Test
  void certificateWithAnotherKeyIsNotLoaded(@TempDir Path otherDirectory) throws Exception {
    files.renewCertificate(List.of("127.0.0.1"), Duration.ofDays(100));
    SecurityFiles otherFiles = new SecurityFiles(otherDirectory);
    otherFiles.createFiles(List.of("127.0.0.1"), Duration.ofDays(100));
    Files.copy(
        otherFiles.getBrokerDirectory().getKeyFile(),
        brokerDirectory.getKeyFile(),
        StandardCopyOption.REPLACE_EXISTING);

    assertPreviousCertificateIsKept();
  }

  @Test
  void emptyFileIsNotLoaded() throws Exception {
    Files.writeString(brokerDirectory.getCertificateFile(), "");

    assertPreviousCertificateIsKept();
  }

  @ParameterizedTest
  @ValueSource(strings = {" \n", "\t\r\n", "\n  "})
  void whitespaceAroundLinesIsIgnored(String lineEnd) throws Exception {
    for (Path file :
        List.of(
            files.getCaFile(),
            files.getCaKeyFile(),
            brokerDirectory.getCaFile(),
            brokerDirectory.getCertificateFile(),
            brokerDirectory.getKeyFile())) {
      Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", lineEnd));
    }

    reloader = new CertificateReloader(brokerDirectory, ADDRESS);
    files.renewCertificate(List.of("127.0.0.1"), Duration.ofDays(100));
    reloader.reloadCertificate();

    assertThat(reloader.getRemainingValidity().toDays()).isEqualTo(99);
  }

  private void assertPreviousCertificateIsKept() {
    reloader.reloadCertificate();

    TlsSelfTest.checkHandshake(reloader.createContexts(), ADDRESS);
    assertThat(reloader.getRemainingValidity().toDays()).isEqualTo(1);
  }
}
