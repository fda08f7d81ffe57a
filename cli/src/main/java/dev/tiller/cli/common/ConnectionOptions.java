package dev.tiller.cli.common;

import dev.tiller.client.TillerClient;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options with which a command reaches a cluster. */
public final class ConnectionOptions extends ClientSecurityOptions {
  @Option(
      names = {"-b", "--bootstrap"},
      paramLabel = "ADDRESSES",
      description =
          "Comma-separated host:port of some brokers. Default: TILLER_BOOTSTRAP or localhost:7400.")
  private String bootstrap = readVariable("TILLER_BOOTSTRAP").orElse("localhost:7400");

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Durations.class,
      description = "How long to retry each request. Default: 10s.")
  private Duration timeout = Duration.ofSeconds(10);

  Duration getTimeout() {
    return timeout;
  }

  /** Creates a client, which the caller closes. */
  public TillerClient createClient() {
    return configureClient(TillerClient.builder(bootstrap))
        .requestTimeout(timeout)
        .sendTimeout(timeout)
        .build();
  }
}
