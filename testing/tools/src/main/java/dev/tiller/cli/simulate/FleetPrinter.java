package dev.tiller.cli.simulate;

import dev.tiller.cli.bench.AttributionPrinter;
import dev.tiller.cli.bench.ResultPrinter;
import dev.tiller.cli.common.Table;
import dev.tiller.simulator.fleet.BrokerActivity;
import dev.tiller.simulator.fleet.FleetActivity;
import dev.tiller.simulator.fleet.FleetSimulation;
import dev.tiller.verifier.load.LoadResult;
import dev.tiller.verifier.measurement.Measurements;
import dev.tiller.verifier.measurement.StepResult;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Formats the result of a simulated fleet for a terminal. */
record FleetPrinter(FleetSimulation.Result result, List<String> counterNames, PrintWriter out) {
  private static final List<String> ACTIVITY_HEADINGS =
      List.of("expired", "changes/min", "splits/moves/transfers", "CPU% p50/max", "loop% p50/max");

  /** Prints the attribution and one row for each step and load. */
  void printSteps() {
    result.loads().forEach(load -> AttributionPrinter.printSteps(load, out));
    Table table =
        createActivityTable(
            "load", "offered/s", "sends/s", "commits/s", "p50 ms", "p99 ms", "stall ms");
    for (int index = 0; index < result.steps().size(); index++) {
      List<Object> activityCells = formatActivity(result.steps().get(index));
      for (LoadResult load : result.loads()) {
        StepResult step = load.steps().get(index);
        addRow(
            table,
            List.of(
                load.workload(),
                step.offeredSendsPerS(),
                step.sendsPerS(),
                step.commitsPerS(),
                step.latencyMs().p50(),
                step.latencyMs().p99(),
                step.maxStallMs()),
            activityCells);
        activityCells = List.of();
      }
    }
    printTable(table);
  }

  /** Prints one row for each second. The figures of several loads are separated by slashes. */
  void printTimeline() {
    Table table = createActivityTable("second", "commits", "max ms");
    for (int index = 0; index < result.seconds().size(); index++) {
      addRow(
          table,
          List.of(
              index,
              formatSecond(index, Measurements.Second::commits),
              formatSecond(index, Measurements.Second::maxMs)),
          formatActivity(result.seconds().get(index)));
    }
    printTable(table);
  }

  void printBrokers() {
    FleetActivity activity = result.steps().get(result.steps().size() - 1);
    Table table = new Table();
    addRow(
        table,
        List.of("broker", "speed", "CPU%", "loop%", "disk%", "commits/s", "led shards"),
        counterNames);
    for (BrokerActivity broker : activity.brokers()) {
      addRow(
          table,
          List.of(
              broker.host(),
              "%.2f".formatted(broker.speed()),
              100 * broker.cpuUtilization(),
              broker.loopUtilizations().stream().map(value -> Math.round(100 * value)).toList(),
              100 * broker.diskUtilization(),
              broker.getCount(FleetActivity.COMMITTED_MESSAGES) / activity.seconds(),
              broker.ledShardIds()),
          counterNames.stream().map(broker::getCount).toList());
    }
    printTable(table);
  }

  void printFrames() {
    FleetActivity activity = result.steps().get(result.steps().size() - 1);
    double commitCount = activity.sumCounts(FleetActivity.COMMITTED_MESSAGES);
    Table table = new Table();
    table.addRow("frames", "per second", "per commit");
    activity
        .framesByKind()
        .forEach(
            (kind, count) ->
                table.addRow(
                    kind,
                    Math.round(count / activity.seconds()),
                    "%.3f".formatted(count / commitCount)));
    printTable(table);
  }

  void printVerdicts() {
    result.loads().forEach(load -> ResultPrinter.printVerdict(load, out));
  }

  private String formatSecond(int index, ToLongFunction<Measurements.Second> figure) {
    return result.loads().stream()
        .map(
            load ->
                index < load.timeline().size() ? figure.applyAsLong(load.timeline().get(index)) : 0)
        .map(String::valueOf)
        .collect(Collectors.joining("/"));
  }

  private Table createActivityTable(String... firstHeadings) {
    Table table = new Table();
    addRow(table, List.of(firstHeadings), ACTIVITY_HEADINGS, counterNames);
    return table;
  }

  private List<Object> formatActivity(FleetActivity activity) {
    List<Object> cells = new ArrayList<>();
    cells.add(activity.sumCounts(FleetActivity.EXPIRED_LEASES));
    cells.add(activity.computeControllerChangesPerMinute());
    cells.add(
        "%.0f/%.0f/%.0f"
            .formatted(
                activity.sumCounts(FleetActivity.SPLITS),
                activity.sumCounts(FleetActivity.MOVES),
                activity.sumCounts(FleetActivity.LEADER_TRANSFERS)));
    cells.add(formatUtilization(activity, BrokerActivity::cpuUtilization));
    cells.add(formatUtilization(activity, BrokerActivity::busiestLoopUtilization));
    counterNames.forEach(name -> cells.add(activity.sumCounts(name)));
    return cells;
  }

  private static String formatUtilization(
      FleetActivity activity, ToDoubleFunction<BrokerActivity> utilization) {
    return "%.0f/%.0f"
        .formatted(
            100 * activity.computePercentile(50, utilization),
            100 * activity.computePercentile(100, utilization));
  }

  /** Adds the concatenation of {@code cellGroups}, with numbers rounded to integers. */
  private static void addRow(Table table, List<?>... cellGroups) {
    table.addRow(
        Arrays.stream(cellGroups)
            .flatMap(List::stream)
            .map(cell -> cell instanceof Double number ? Math.round(number) : cell)
            .toArray());
  }

  private void printTable(Table table) {
    table.printTo(out);
    out.println();
  }
}
