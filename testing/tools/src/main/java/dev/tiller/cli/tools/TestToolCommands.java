package dev.tiller.cli.tools;

import dev.tiller.cli.CommandProvider;
import dev.tiller.cli.bench.BenchCommand;
import dev.tiller.cli.bench.ScenarioCommand;
import dev.tiller.cli.bench.interfaces.BenchInterfacesCommand;
import dev.tiller.cli.chaos.ChaosCommand;
import dev.tiller.cli.simulate.SimulateCommand;
import dev.tiller.cli.simulate.SimulateFleetCommand;
import java.util.List;

/** The commands that generate load and inject faults. A broker's archive does not have them. */
public final class TestToolCommands implements CommandProvider {
  @Override
  public List<Class<?>> listCommands() {
    return List.of(
        BenchCommand.class,
        BenchInterfacesCommand.class,
        ScenarioCommand.class,
        ChaosCommand.class,
        SimulateCommand.class,
        SimulateFleetCommand.class);
  }
}
