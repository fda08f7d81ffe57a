package dev.tiller.cli.broker;

import ch.qos.logback.classic.LoggerContext;
import dev.tiller.broker.BrokerSettings;
import dev.tiller.broker.server.BrokerServer;
import dev.tiller.broker.warmup.LeaderWarmup;
import dev.tiller.gateway.BrokerProbes;
import dev.tiller.gateway.Gateway;
import dev.tiller.settings.SettingOverrides;
import dev.tiller.sqs.SqsApi;
import dev.tiller.storage.file.SystemCalls;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tiller broker run}. The text options are read by name, as file entries are. */
@Command(
    name = "run",
    sortOptions = false,
    description = {
      "Run one broker.",
      "Each option and setting can also be a `name = value` line in the --config file, or an environment"
          + " variable such as TILLER_DATA_DIR. Flags override the environment, which overrides the file."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  tiller broker run --data-dir data",
      "  tiller broker run --config /etc/tiller/broker.properties",
    })
final class RunCommand implements Callable<Integer> {
  private static final int FATAL_ERROR_EXIT_CODE = 70;
  private static final String AUDIT_OVERFLOW_FILE = "audit-overflow.log";

  @Spec CommandSpec spec;

  @Option(names = "--config", paramLabel = "FILE", description = "A file of options and settings.")
  @Nullable String configFile;

  @Option(names = "--data-dir", paramLabel = "DIR", description = "The broker's data. Required.")
  @Nullable String dataDirectory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "The address for clients and brokers (default: "
              + RunConfiguration.DEFAULT_LISTEN_ADDRESS
              + ").")
  @Nullable String listenAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where others reach this broker (default: the listen address).")
  @Nullable String advertisedAddress;

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      description = "The address of the HTTP API and console (default: the next port).")
  @Nullable String httpListenAddress;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT,...",
      description = "Brokers through which to join the cluster.")
  @Nullable String seedAddresses;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "The only cluster to join, from `tiller cluster status`.")
  @Nullable String clusterId;

  @Option(names = "--zone", paramLabel = "NAME", description = "The broker's failure domain.")
  @Nullable String zone;

  @Option(
      names = "--security-dir",
      paramLabel = "DIR",
      description =
          "Require TLS and authentication, with the broker files from `tiller security init`.")
  @Nullable String securityDirectory;

  @Option(
      names = "--insecure",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "true|false",
      description = "Allow addresses beyond loopback without --security-dir.")
  @Nullable String insecure;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A setting from `tiller broker settings`.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Override
  public Integer call() {
    RunConfiguration configuration = RunConfiguration.parse(collectValues());
    Logger log = LoggerFactory.getLogger(RunCommand.class);
    LoggerContext logging = (LoggerContext) LoggerFactory.getILoggerFactory();
    BackgroundAppender.wrapAppenders(
        logging, configuration.broker().dataDirectory().resolve(AUDIT_OVERFLOW_FILE));
    try {
      runBroker(configuration, log, logging);
    } finally {
      BackgroundAppender.flushAppenders(logging);
    }
    return 0;
  }

  private static void runBroker(RunConfiguration configuration, Logger log, LoggerContext logging) {
    Runnable flushLog = () -> BackgroundAppender.flushAppenders(logging);
    // It overlaps with recovery, and logs its own outcome.
    LeaderWarmup.startWarmup();
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    BrokerServer server =
        new BrokerServer(
            configuration.broker(),
            registry,
            error -> {
              try {
                flushLog.run();
              } finally {
                SystemCalls.exitProcess(FATAL_ERROR_EXIT_CODE);
              }
            });
    server.monitorLogOutput(() -> BackgroundAppender.getOutputDelayMs(logging));
    monitorCertificate(configuration.reloader(), registry);
    Gateway gateway =
        new Gateway(
            configuration.gateway(),
            new BrokerProbes(
                server::getClusterId,
                registry::scrape,
                server.getProbes()::checkCanServe,
                server.getProbes()::checkSafeToStop),
            server::checkToken,
            server.getClientHeap(),
            server::resolveAddress,
            SqsApi::addRoutes);
    Runnable shutDown =
        () -> {
          log.info("Handing over leadership and stopping");
          server.handOverLeadership();
          gateway.close();
          server.close();
          flushLog.run();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(shutDown, "shutdown"));
    log.info(
        "Listening on {}, and for HTTP on {}",
        configuration.broker().identity().listenAddress(),
        configuration.gateway().listenAddress());
    server.awaitRemoval();
  }

  private static void monitorCertificate(
      @Nullable CertificateReloader reloader, PrometheusMeterRegistry registry) {
    if (reloader != null) {
      Gauge.builder(
              "tiller.certificate.remaining.seconds",
              () -> reloader.getRemainingValidity().toSeconds())
          .description("The time until the served certificate expires")
          .register(registry);
      reloader.startReloading();
    }
  }

  /** Returns the names of the options and settings that a file or the environment can set. */
  static Set<String> listConfigurationNames() {
    Set<String> names =
        new HashSet<>(SettingOverrides.listSettings(BrokerSettings.DEFAULT).keySet());
    names.addAll(listTextOptions(CommandSpec.forAnnotatedObject(new RunCommand())).keySet());
    return names;
  }

  private static Map<String, OptionSpec> listTextOptions(CommandSpec command) {
    return command.options().stream()
        .filter(option -> option.type() == String.class)
        .collect(
            Collectors.toMap(
                option -> option.longestName().substring("--".length()), option -> option));
  }

  private Map<String, String> collectValues() {
    Map<String, String> flags = new HashMap<>(settings);
    listTextOptions(spec)
        .forEach(
            (name, option) -> {
              String value = option.getValue();
              if (value != null) {
                flags.put(name, value);
              }
            });
    return ConfigurationSources.mergeValues(listConfigurationNames(), flags, System.getenv());
  }
}
