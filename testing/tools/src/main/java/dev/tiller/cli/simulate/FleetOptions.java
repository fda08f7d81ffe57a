package dev.tiller.cli.simulate;

import dev.tiller.cli.common.Milliseconds;
import dev.tiller.simulator.fleet.FleetSpec;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options for the machines and the network of a simulated fleet. */
final class FleetOptions {
  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Determines speeds, jitter and traffic. Default: 1.")
  private long seed = 1;

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "The number of brokers. Default: 20.")
  private int brokerCount = 20;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "The cores of each broker. Default: 4.")
  private int coreCount = 4;

  @Option(
      names = "--cost-scale",
      paramLabel = "FACTOR",
      description = "One message costs as much as this many real ones. Default: 60.")
  private double costScale = 60;

  @Option(
      names = "--speed-ratio",
      paramLabel = "RATIO",
      description = "The speed of the fastest broker divided by that of the slowest. Default: 2.")
  private double speedRatio = 2;

  @Option(
      names = "--disk-mb-per-s",
      paramLabel = "RATE",
      description = "The rate at which each broker's disk writes. Default: 1000.")
  private double diskMbPerS = 1000;

  @Option(
      names = "--min-round-trip-ms",
      paramLabel = "MS",
      converter = Milliseconds.class,
      description = "The lowest round trip. Default: 3.")
  private double minRoundTripMs = 3;

  @Option(
      names = "--max-round-trip-ms",
      paramLabel = "MS",
      converter = Milliseconds.class,
      description = "The highest round trip. Default: 40.")
  private double maxRoundTripMs = 40;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "The clients that share the producers and workers. Default: 12.")
  private int clientCount = 12;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "Divide the load and the clients as tiller bench --parts does. Default: 1.")
  private int partCount = 1;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for the brokers.")
  private Map<String, String> settings = new LinkedHashMap<>();

  FleetSpec createSpec() {
    return new FleetSpec(
        seed,
        brokerCount,
        coreCount,
        costScale,
        speedRatio,
        diskMbPerS,
        minRoundTripMs,
        maxRoundTripMs,
        clientCount,
        partCount,
        settings);
  }
}
