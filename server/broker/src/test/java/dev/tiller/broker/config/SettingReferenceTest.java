package dev.tiller.broker.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.broker.BrokerSettings;
import dev.tiller.settings.Quantities;
import dev.tiller.settings.Setting;
import dev.tiller.settings.SettingDeclaration;
import dev.tiller.transport.Connection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Compares the reference tables with the declarations. With UPDATE_DOCS set, rewrites them. */
class SettingReferenceTest {
  private static final Path DOCS_DIRECTORY = Path.of("../../docs");
  private static final Pattern TABLE = Pattern.compile("(?m)^\\| Setting \\|.*\\n(\\|.*\\n)*");
  private static final List<SettingDeclaration> DECLARATIONS =
      SettingDeclaration.listDeclarations(BrokerSettings.class);

  @Test
  void manualListsPublicSettings() throws IOException {
    checkTable(
        "configuration.md",
        List.of("Setting", "Default", "Meaning"),
        DECLARATIONS.stream().filter(declaration -> declaration.setting().isPublic()).toList(),
        declaration ->
            List.of(
                "`" + declaration.name() + "`",
                declaration.setting().defaultValue(),
                declaration.setting().description()));
  }

  @Test
  void referenceListsAllSettings() throws IOException {
    checkTable(
        "internals/settings.md",
        List.of("Setting", "Default", "Range", "Visibility", "Meaning"),
        DECLARATIONS,
        declaration ->
            List.of(
                "`" + declaration.name() + "`",
                declaration.setting().defaultValue(),
                declaration.isNumeric() ? formatRange(declaration) : "",
                declaration.setting().isPublic() ? "public" : "internal",
                declaration.setting().description().replace("](", "](../")));
  }

  @Test
  void namesFromEarlierManualsStillExist() throws IOException {
    assertThat(DECLARATIONS)
        .extracting(SettingDeclaration::name)
        .doesNotHaveDuplicates()
        .containsAll(Files.readAllLines(Path.of("src/test/resources/released-settings.txt")));
  }

  @Test
  void largestBatchIsQuarterOfFrame() {
    assertThat(4 * Quantities.parseSizeBytes(Setting.MAX_BATCH_SIZE))
        .isEqualTo(Connection.MAX_FRAME_BYTES);
  }

  private static String formatRange(SettingDeclaration declaration) {
    SettingDeclaration.Range range = declaration.getRange();
    return formatValue(declaration, range.min()) + " to " + formatValue(declaration, range.max());
  }

  /** Uses the largest unit that divides {@code value}. */
  private static String formatValue(SettingDeclaration declaration, long value) {
    boolean isDuration = declaration.isDuration();
    if (value != 0 && (isDuration || declaration.isSize())) {
      for (String unit : (isDuration ? "d h m s ms" : "TiB GiB MiB KiB B").split(" ")) {
        long unitValue =
            isDuration ? Quantities.parseDurationMs(1 + unit) : Quantities.parseSizeBytes(1 + unit);
        if (value % unitValue == 0) {
          return value / unitValue + " " + unit;
        }
      }
    }
    return Long.toString(value);
  }

  private static void checkTable(
      String fileName,
      List<String> header,
      List<SettingDeclaration> declarations,
      Function<SettingDeclaration, List<String>> toCells)
      throws IOException {
    String expectedTable =
        formatRow(header)
            + "|---".repeat(header.size())
            + "|\n"
            + declarations.stream()
                .map(toCells)
                .map(SettingReferenceTest::formatRow)
                .collect(Collectors.joining());
    Path file = DOCS_DIRECTORY.resolve(fileName);
    if (System.getenv("UPDATE_DOCS") != null) {
      Files.writeString(
          file,
          TABLE
              .matcher(Files.readString(file))
              .replaceFirst(Matcher.quoteReplacement(expectedTable)));
    }
    assertThat(TABLE.matcher(Files.readString(file)).results().map(result -> result.group()))
        .as("%s is outdated; run UPDATE_DOCS=1 testing/run-test SettingReferenceTest", fileName)
        .containsExactly(expectedTable);
  }

  private static String formatRow(List<String> cells) {
    return "| " + String.join(" | ", cells) + " |\n";
  }
}
