package dev.tiller.cli.broker;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.config.SettingValidator;
import dev.tiller.settings.SettingDeclaration;
import dev.tiller.settings.SettingOverrides;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tiller broker settings}. */
@Command(name = "settings", description = "List the tuning settings with their defaults.")
final class SettingsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Option(names = "--ranges", description = "List the range of each numeric setting instead.")
  private boolean ranges;

  @Override
  public Integer call() throws IOException {
    Map<String, ?> settings =
        ranges
            ? listRanges()
            : SettingOverrides.listSettings(SettingValidator.parseSettings(Map.of()));
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      output.println(new ObjectMapper().writeValueAsString(settings));
    } else {
      settings.forEach((name, value) -> output.println(name + " = " + value));
    }
    return 0;
  }

  private static Map<String, SettingDeclaration.Range> listRanges() {
    Map<String, SettingDeclaration.Range> rangesByName = new LinkedHashMap<>();
    SettingDeclaration.listDeclarations(BrokerSettings.class).stream()
        .filter(SettingDeclaration::isNumeric)
        .forEach(declaration -> rangesByName.put(declaration.name(), declaration.getRange()));
    return rangesByName;
  }
}
