package dev.tiller.transport.netty;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.InputStream;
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
      InputStream certificates = PemFiles.openFile(caFile);
      try {
        builder.trustManager(certificates);
      } catch (IllegalArgumentException exception) {
        throw new IllegalArgumentException(
            caFile + " does not contain valid certificates", exception);
      }
    }
    return new TlsContexts(buildContext(builder), null);
  }

  /** Returns contexts with the same client that serve {@code certificate}. */
  public TlsContexts withServer(ServerCertificate certificate) {
    return new TlsContexts(client, buildContext(SslContextBuilder.forServer(certificate)));
  }

  private static SslContext buildContext(SslContextBuilder builder) {
    try {
      return builder.build();
    } catch (SSLException exception) {
      throw new IllegalArgumentException("invalid TLS files: " + exception.getMessage(), exception);
    }
  }
}
