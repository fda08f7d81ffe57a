package dev.tiller.cli.dev;

import dev.tiller.localcluster.LocalBroker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options for the broker processes that a command starts. */
public final class LocalClusterOptions {
  @Option(
      names = "--broker-cpus",
      split = ":",
      splitSynopsisLabel = ":",
      paramLabel = "LIST",
      description =
          "The CPUs of each broker, such as 0-3:4-7:8-11. Further brokers reuse the lists.")
  private List<String> cpuLists = new ArrayList<>();

  @Option(
      names = "--broker-jvm-flags",
      split = " +",
      splitSynopsisLabel = " ",
      paramLabel = "FLAG",
      description = "JVM flags for the brokers, such as \"-Xmx8g -XX:+UseZGC\".")
  private List<String> jvmFlags = new ArrayList<>();

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for the brokers.")
  private Map<String, String> settings = new LinkedHashMap<>();

  /** Applies these options, which override what was configured before. */
  public void configureBroker(LocalBroker broker) {
    if (!cpuLists.isEmpty()) {
      broker.pinToCpus(cpuLists.get(broker.getIndex() % cpuLists.size()));
    }
    broker.addJvmFlags(jvmFlags.stream().filter(flag -> !flag.isEmpty()).toList());
    settings.forEach(broker::putSetting);
  }
}
