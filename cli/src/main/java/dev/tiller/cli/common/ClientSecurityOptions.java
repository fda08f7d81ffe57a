package dev.tiller.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.tiller.client.ClientBuilder;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for a client's token and TLS. */
public class ClientSecurityOptions {
  /** Far above the size of a token. */
  private static final int MAX_TOKEN_FILE_BYTES = 4096;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file that holds the access token. Default: the token in TILLER_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      description = "Use TLS and trust this PEM certificate authority. Default: TILLER_TLS_CA.")
  private @Nullable Path tlsCaFile = readVariable("TILLER_TLS_CA").map(Path::of).orElse(null);

  @Option(names = "--tls", description = "Use TLS and trust the JDK's certificate authorities.")
  private boolean tls;

  /** Applies the options to {@code builder} and returns it. */
  public final ClientBuilder configureClient(ClientBuilder builder) {
    builder.token(readToken());
    if (tlsCaFile != null) {
      return builder.tlsCaFile(tlsCaFile);
    }
    return tls ? builder.enableTls() : builder;
  }

  /** Returns an environment variable, unless it is unset or empty. */
  static Optional<String> readVariable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isEmpty());
  }

  private String readToken() {
    if (tokenFile == null) {
      return readVariable("TILLER_TOKEN").orElse("");
    }
    byte[] content = InputFiles.readBytes(tokenFile, MAX_TOKEN_FILE_BYTES);
    if (Bytes.contains(content, (byte) 0)) {
      throw new IllegalArgumentException(
          InputFiles.describeFile(tokenFile) + " has zero bytes, as in UTF-16; save it as UTF-8");
    }
    String token = new String(content, UTF_8).replace("\uFEFF", "").strip();
    TypedText.requireVisibleText(InputFiles.describeFile(tokenFile), token);
    return token;
  }
}
