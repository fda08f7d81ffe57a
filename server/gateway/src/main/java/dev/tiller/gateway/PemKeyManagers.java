package dev.tiller.gateway;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.security.GeneralSecurityException;
import javax.net.ssl.KeyManagerFactory;

/**
 * Reads a certificate and its key as the broker's other port does, since Vert.x reads only RSA and
 * EC keys. Netty offers its PEM reader only to subclasses.
 */
abstract class PemKeyManagers extends SslContext {
  private PemKeyManagers() {}

  static KeyManagerFactory loadKeyManagers(GatewayConfiguration.TlsFiles files) {
    try {
      return buildKeyManagerFactory(
          toX509Certificates(files.certificateFile().toFile()),
          null,
          toPrivateKey(files.keyFile().toFile(), null),
          null,
          null,
          null);
    } catch (IOException | GeneralSecurityException exception) {
      throw new IllegalArgumentException("invalid TLS files: " + exception.getMessage(), exception);
    }
  }
}
