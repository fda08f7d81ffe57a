package dev.tiller.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.Tiller;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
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

  @Test
  void renewalKeepsHostsUnlessTheyAreRemoved() throws Exception {
    runCommand("init", "--hosts", "*.tiller.invalid,127.0.0.2,::1");
    runCommand("renew");
    assertThat(readHosts()).containsExactly("*.tiller.invalid", "127.0.0.2", "0:0:0:0:0:0:0:1");

    runCommand("renew", "--hosts", "added.invalid,*.Tiller.invalid", "--remove-hosts", "::1");
    assertThat(runCommand("renew", "--remove-hosts", "absent.invalid"))
        .contains("but the certificate covers");
    assertThat(runCommand("renew", "--remove-hosts", String.join(",", readHosts())))
        .contains("would cover no host");
    assertThat(readHosts()).containsExactly("*.tiller.invalid", "127.0.0.2", "added.invalid");
  }

  private List<String> readHosts() throws Exception {
    try (InputStream input = Files.newInputStream(directory.resolve("broker/broker.pem"))) {
      X509Certificate certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      return certificate.getSubjectAlternativeNames().stream()
          .map(name -> (String) name.get(1))
          .toList();
    }
  }

  @Test
  void syncsEveryFileAndItsDirectory(@TempDir Path eventDirectory) throws IOException {
    Path eventFile = eventDirectory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      runCommand("init");
      recording.stop();
      recording.dump(eventFile);
    }

    List<Path> syncedPaths =
        RecordingFile.readAllEvents(eventFile).stream()
            .map(event -> Path.of(event.getString("path")))
            .filter(path -> path.startsWith(directory))
            .toList();
    assertThat(syncedPaths).contains(directory, directory.resolve("broker"));
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(syncedPaths.stream().filter(path -> !Files.isDirectory(path)))
          .hasSize((int) files.filter(Files::isRegularFile).count());
    }
  }

  private String runCommand(String verb, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("security", verb, "--dir", directory.toString()));
    arguments.addAll(List.of(options));
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    Tiller.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(arguments.toArray(String[]::new));
    return output.toString();
  }
}
