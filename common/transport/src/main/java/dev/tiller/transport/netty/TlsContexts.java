package dev.tiller.transport.netty;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The TLS configuration of a transport. A null context means plain TCP in that direction.
 *
 * @param client for outgoing connections; verifies the certificate chain and the host name
 * @param server for accepted connections
 */
public record TlsContexts(@Nullable SslContext client, @Nullable SslContext server) {
  /** Plain TCP in both directions. */
  public static final TlsContexts DISABLED = new TlsContexts(null, null);

  /**
   * Trusts the certificates in the PEM file {@code caFile}, or the JDK's if it is null.
   *
   * @throws IllegalArgumentException if the file is unusable
   */
  public static TlsContexts forClient(@Nullable Path caFile) {
    SslContextBuilder builder =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    if (caFile != null) {
      builder.trustManager(caFile.toFile());
    }
    return new TlsContexts(buildContext(builder), null);
  }

  /** Like {@link #forClient}, and serves a PEM certificate chain with its PKCS#8 key. */
  public static TlsContexts forBroker(@Nullable Path caFile, Path certificateFile, Path keyFile) {
    return new TlsContexts(
        forClient(caFile).client(),
        buildContext(SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())));
  }

  private static SslContext buildContext(SslContextBuilder builder) {
    try {
      return builder.build();
    } catch (SSLException exception) {
      throw new IllegalArgumentException("invalid TLS files: " + exception.getMessage(), exception);
    }
  }
}
