package dev.tiller.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.Tiller;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityCommandTest {
  @TempDir private Path directory;

  @Test
  void createsPrivateFilesOnceAndRenewsOnlyTheCertificate() throws IOException {
    SecurityFiles files = new SecurityFiles(directory);
    SecurityDirectory broker = files.getBrokerDirectory();
    assertThat(runCommand("renew")).contains("ca.pem is missing");
    assertThat(runCommand("init")).contains("--security-dir").doesNotContain(files.readRootToken());
    for (Path secret :
        List.of(
            files.getCaKeyFile(),
            files.getRootTokenFile(),
            broker.getKeyFile(),
            broker.getCredentialFile())) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
          .isEqualTo("rw-------");
    }
    String credential = Files.readString(broker.getCredentialFile());
    String certificate = Files.readString(broker.getCertificateFile());

    assertThat(runCommand("init")).contains("ca.pem exists");
    runCommand("renew");
    assertThat(broker.getCredentialFile()).hasContent(credential);
    assertThat(broker.getCertificateFile()).content().isNotEqualTo(certificate);
  }

  private String runCommand(String verb) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    Tiller.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute("security", verb, "--dir", directory.toString());
    return output.toString();
  }
}
