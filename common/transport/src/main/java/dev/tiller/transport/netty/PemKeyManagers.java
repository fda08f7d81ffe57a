package dev.tiller.transport.netty;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.X509ExtendedKeyManager;

/** Reads a certificate chain and its key. Netty offers its PEM reader only to subclasses. */
abstract class PemKeyManagers extends SslContext {
  record LoadedKey(List<X509Certificate> chain, X509ExtendedKeyManager manager) {}

  private PemKeyManagers() {}

  static LoadedKey loadKey(Path certificateFile, Path keyFile) {
    try {
      X509Certificate[] chain = toX509Certificates(PemFiles.openFile(certificateFile));
      return new LoadedKey(
          List.of(chain),
          (X509ExtendedKeyManager)
              buildKeyManagerFactory(
                      chain, null, toPrivateKey(PemFiles.openFile(keyFile), null), null, null, null)
                  .getKeyManagers()[0]);
    } catch (IOException | GeneralSecurityException exception) {
      throw new IllegalArgumentException(
          "invalid TLS files %s and %s: %s"
              .formatted(certificateFile, keyFile, exception.getMessage()),
          exception);
    }
  }
}
