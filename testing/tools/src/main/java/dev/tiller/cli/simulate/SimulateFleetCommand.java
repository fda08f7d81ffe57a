package dev.tiller.cli.simulate;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import dev.tiller.cli.common.Seconds;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.simulator.fleet.FleetFault;
import dev.tiller.simulator.fleet.FleetSimulation;
import dev.tiller.simulator.fleet.FleetSpec;
import dev.tiller.verifier.load.LoadPlan;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.workload.Schedule;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tiller simulate-fleet}. */
@Command(
    name = "simulate-fleet",
    description =
        "Measure and verify a load on simulated brokers of unequal speed and a jittery network.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  tiller simulate-fleet --rate 800,1200,1600 --duration 15",
      "  tiller simulate-fleet --brokers 9 --rate 500,500 --pause 18/30 --pause-at 30",
      "  tiller simulate-fleet --rate 50,50 --flood-rate 0,800 --timeline"
    })
public final class SimulateFleetCommand implements Callable<Integer> {
  private static final Pattern PAUSE = Pattern.compile("([0-9]{1,6})/([0-9]{1,6})");

  @Mixin private FleetOptions fleetOptions = new FleetOptions();
  @Mixin private FleetLoadOptions loadOptions = new FleetLoadOptions();

  @Option(
      names = "--pause",
      paramLabel = "MS/PERIOD_MS",
      description = "Pause the busiest broker periodically, such as 18/30.")
  private @Nullable String pause;

  @Option(
      names = "--pause-at",
      paramLabel = "SECONDS",
      converter = Seconds.class,
      description = "The first pause, from the end of the warm-up. Default: 0.")
  private double pauseAtSeconds;

  @Option(
      names = "--slowdown-interval",
      paramLabel = "SECONDS",
      converter = Seconds.class,
      description = "Slow a random broker's cores and network for 5 to 15 s at this interval.")
  private @Nullable Double slowdownIntervalSeconds;

  @Option(
      names = "--fault",
      paramLabel = "KIND",
      description = "Fail the busiest broker once: ${COMPLETION-CANDIDATES}.")
  private FleetFault.@Nullable Kind faultKind;

  @Option(
      names = "--fault-at",
      paramLabel = "SECONDS",
      converter = Seconds.class,
      description = "The time of the fault, from the end of the warm-up. Default: 0.")
  private double faultAtSeconds;

  @Option(names = "--timeline", description = "Also print each second.")
  private boolean timeline;

  @Option(names = "--per-broker", description = "Also print each broker in the last step.")
  private boolean perBroker;

  @Option(names = "--frames", description = "Also print the frames of the last step by kind.")
  private boolean frames;

  @Option(
      names = "--counter",
      split = ",",
      paramLabel = "NAME",
      description =
          "Add a column with the increase of a broker counter, such as tiller.redeliveries.")
  private List<String> counterNames = List.of();

  @Option(
      names = "--log",
      description = "Print log lines with their simulated time to standard error.")
  private boolean log;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Override
  public Integer call() {
    FleetSpec spec = fleetOptions.createSpec();
    List<LoadPlan> plans = loadOptions.createPlans(spec.seed());
    FleetSimulation simulation = new FleetSimulation(spec);
    if (slowdownIntervalSeconds != null) {
      simulation.enableSlowdowns(Math.round(slowdownIntervalSeconds * 1000));
    }
    if (faultKind != null) {
      long warmupMs = plans.get(0).schedule().steps().get(0).startUs() / 1000;
      simulation.setFault(new FleetFault(faultKind, warmupMs + Math.round(faultAtSeconds * 1000)));
    }
    configureLogging(simulation);
    FleetSimulation.Result result = simulation.runLoads(plans, parsePause(plans.get(0).schedule()));
    if (json) {
      System.out.println(
          JsonOutput.formatLine(
              timeline
                  ? result
                  : new FleetSimulation.Result(result.loads(), result.steps(), List.of())));
    } else {
      FleetPrinter printer =
          new FleetPrinter(
              result, counterNames, new PrintWriter(System.out, true, StandardCharsets.UTF_8));
      if (timeline) {
        printer.printTimeline();
      }
      if (perBroker) {
        printer.printBrokers();
      }
      if (frames) {
        printer.printFrames();
      }
      printer.printSteps();
      printer.printVerdicts();
    }
    return result.loads().stream().allMatch(LoadResult::passed) ? 0 : 1;
  }

  private FleetSimulation.@Nullable PeriodicPause parsePause(Schedule schedule) {
    if (pause == null) {
      return null;
    }
    Matcher matcher = PAUSE.matcher(pause);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("--pause is \"" + pause + "\" but must be like 18/30");
    }
    return new FleetSimulation.PeriodicPause(
        schedule.steps().get(0).startUs() / 1000 + Math.round(pauseAtSeconds * 1000),
        Integer.parseInt(matcher.group(1)),
        Integer.parseInt(matcher.group(2)));
  }

  private void configureLogging(FleetSimulation simulation) {
    Logger rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    if (!log) {
      SimulateCommand.disableLogging();
      return;
    }
    AppenderBase<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            System.err.printf(
                "%8.3f %s%n", simulation.getElapsedMs() / 1e3, event.getFormattedMessage());
          }
        };
    appender.start();
    rootLogger.detachAndStopAllAppenders();
    rootLogger.addAppender(appender);
  }
}
