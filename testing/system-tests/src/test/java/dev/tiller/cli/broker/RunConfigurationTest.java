package dev.tiller.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.cli.security.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parses configurations. No test starts a broker or opens a socket. */
class RunConfigurationTest {
  private static final Set<String> NAMES =
      Set.of(
          "config",
          "data-dir",
          "listen",
          "http-listen",
          "advertise",
          "seeds",
          "cluster-id",
          "zone",
          "insecure",
          "security-dir",
          "loop-count");

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      data-dir = other            | sets data-dir twice
      listn = 127.0.0.1:7400      | unknown name "listn"
      listen = 7400               | listen:
      listen = 127.0.0.1:70000    | listen:
      seeds = 127.0.0.1           | seeds:
      advertise = 0.0.0.0:7400    | advertise must give
      listen = 0.0.0.0:7400       | --insecure
      http-listen = 0.0.0.0:7401  | --insecure
      http-listen = 127.0.0.1:7400| must differ
      cluster-id = production     | 16 hexadecimal digits
      insecure = yes              | must be true or false
      zone = "a"                  | quotes
      zone = a # first            | trailing comment
      zone = a ; first            | trailing comment
      zone = a // first           | trailing comment
      zone = a;                   | semicolon
      zone = a seeds = b          | another setting
      loop-count = many           | loop-count is "many"
      loop-count = 0              | must be from 1
      security-dir = absent       | absent/
      """)
  void namesTheCauseOfInvalidLine(String line, String expectedMessage) {
    assertThatThrownBy(() -> parseFile("data-dir = data\n" + line))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFdata-dir=data\r\nzone=a\r\n",
        "\n# comment\n  DATA_DIR : data  \n\nZone\t=\ta",
        "data-dir data\rzone a\r"
      })
  void acceptsFileAsEditorsSaveIt(String content) throws IOException {
    assertThat(parseFile(content)).isEqualTo(parseFile("data-dir = data\nzone = a\n"));
  }

  /** Each of these would be a directory under the working directory, or a different one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      ignoreLeadingAndTrailingWhitespace = false,
      value = {
        "\u00A0/data|U+00A0 (NO-BREAK SPACE) at position 1",
        "/data\u00A0|U+00A0 (NO-BREAK SPACE) at position 6",
        "\u200B/data|U+200B",
        "/da\u00ADta|U+00AD",
        "\u201C/data\u201D|without quotes",
        "~/data|starts with \"~\"",
        "$HOME/data|starts with \"$\"",
        "= /data|starts with \"=\""
      })
  void refusesMistypedPathFromEverySource(String path, String expectedMessage) {
    assertThatThrownBy(() -> parseFile("data-dir = " + path))
        .hasMessageContainingAll("broker.properties", "data-dir", expectedMessage);
    assertThatThrownBy(
            () -> ConfigurationSources.mergeValues(NAMES, Map.of("data-dir", path), Map.of()))
        .hasMessageContaining(expectedMessage);
    assertThatThrownBy(
            () ->
                ConfigurationSources.mergeValues(NAMES, Map.of(), Map.of("TILLER_DATA_DIR", path)))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void namesInvisibleCharacterInName() {
    assertThatThrownBy(() -> parseFile("data-dir\u00A0= /data")).hasMessageContaining("U+00A0");
  }

  @Test
  void flagsOverrideEnvironmentWhichOverridesFile() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("broker.properties"), "data-dir=file\nzone=file\nseeds=file");
    Map<String, String> environment =
        Map.of(
            "TILLER_CONFIG",
            file.toString(),
            "TILLER_ZONE",
            "environment",
            "TILLER_DATA_DIR",
            "environment");
    assertThat(ConfigurationSources.mergeValues(NAMES, Map.of("zone", "flag"), environment))
        .containsAllEntriesOf(Map.of("zone", "flag", "data-dir", "environment", "seeds", "file"));
  }

  @Test
  void wildcardAddressNeedsAdvertisedAddress() throws IOException {
    String content = "data-dir=data\ninsecure=TRUE\nlisten=0.0.0.0:7400\n";
    assertThatThrownBy(() -> parseFile(content)).hasMessageContaining("advertise must give");
    assertThat(parseFile(content + "advertise=127.0.0.1:7400").gateway().listenAddress())
        .isEqualTo("0.0.0.0:7401");
  }

  @Test
  void refusesCertificateThatPeersWouldReject() throws Exception {
    SecurityFiles files = new SecurityFiles(directory);
    files.createFiles(List.of("*.tiller.invalid", "127.0.0.1", "::1"), Duration.ofDays(1));
    String content =
        "data-dir=data\nsecurity-dir=" + files.getBrokerDirectory().path() + "\nadvertise=";
    for (String address : List.of("B1.tiller.invalid:7400", "127.0.0.1:7400", "[::1]:7400")) {
      assertThat(parseFile(content + address).gateway().tls()).isNotNull();
    }
    assertThatThrownBy(() -> parseFile(content + "a.b.tiller.invalid:7400"))
        .hasMessageContainingAll("a.b.tiller.invalid", "tiller security renew");

    SecurityFiles otherFiles = new SecurityFiles(directory.resolve("other"));
    otherFiles.createFiles(List.of("127.0.0.1"), Duration.ofDays(1));
    Files.copy(
        otherFiles.getCaFile(),
        files.getBrokerDirectory().getCaFile(),
        StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> parseFile(content + "127.0.0.1:7400")).hasMessageContaining("PKIX");
  }

  @Test
  void namesClockAndValidityPeriodOfExpiredCertificate() throws Exception {
    SecurityFiles files = new SecurityFiles(directory);
    files.createFiles(List.of("127.0.0.1"), Duration.ofMinutes(-1));
    assertThatThrownBy(
            () -> parseFile("data-dir=data\nsecurity-dir=" + files.getBrokerDirectory().path()))
        .hasMessageMatching(".*broker.pem is valid from 2.*Z to 2.*Z, .* clock reads 2.*");
  }

  @Test
  void newCertificateToleratesClockThatIsOneDaySlow() throws Exception {
    SecurityFiles files = new SecurityFiles(directory);
    files.createFiles(List.of("127.0.0.1"), Duration.ofDays(1));
    Path certificateFile = files.getBrokerDirectory().getCertificateFile();
    TlsSelfTest.checkValidityPeriod(certificateFile, Instant.now().minus(Duration.ofDays(1)));
    assertThatThrownBy(() -> TlsSelfTest.checkValidityPeriod(certificateFile, Instant.EPOCH))
        .hasMessageContainingAll("is valid from", "clock reads 1970-01-01T00:00:00Z");
  }

  private RunConfiguration parseFile(String content) throws IOException {
    Path file = Files.writeString(directory.resolve("broker.properties"), content);
    return RunConfiguration.parse(
        ConfigurationSources.mergeValues(NAMES, Map.of("config", file.toString()), Map.of()));
  }
}
