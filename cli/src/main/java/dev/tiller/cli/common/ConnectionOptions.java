package dev.tiller.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.ClientBuilder;
import dev.tiller.client.TillerClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a command reaches a cluster. */
public final class ConnectionOptions {
  /** Far above the size of a token. */
  private static final int MAX_TOKEN_FILE_BYTES = 4096;

  @Option(
      names = {"-b", "--bootstrap"},
      paramLabel = "ADDRESSES",
      defaultValue = "${env:TILLER_BOOTSTRAP:-localhost:7400}",
      description =
          "Comma-separated host:port of some brokers. Default: TILLER_BOOTSTRAP or localhost:7400.")
  private String bootstrap = "";

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file that holds the access token. Default: the token in TILLER_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      defaultValue = "${env:TILLER_TLS_CA}",
      description = "Use TLS and trust this PEM certificate authority. Default: TILLER_TLS_CA.")
  private @Nullable Path tlsCaFile;

  @Option(names = "--tls", description = "Use TLS and trust the JDK's certificate authorities.")
  private boolean tls;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Durations.class,
      description = "How long to retry each request. Default: 10s.")
  private Duration timeout = Duration.ofSeconds(10);

  /** Creates a client, which the caller closes. */
  public TillerClient createClient() {
    ClientBuilder builder =
        TillerClient.builder(bootstrap)
            .token(readToken())
            .requestTimeout(timeout)
            .sendTimeout(timeout);
    if (tlsCaFile != null) {
      builder.tlsCaFile(tlsCaFile);
    } else if (tls) {
      builder.enableTls();
    }
    return builder.build();
  }

  private String readToken() {
    if (tokenFile == null) {
      return Objects.requireNonNullElse(System.getenv("TILLER_TOKEN"), "");
    }
    byte[] content = InputFiles.readBytes(tokenFile, MAX_TOKEN_FILE_BYTES);
    return new String(content, UTF_8).replace("\uFEFF", "");
  }
}
