package dev.tiller.transport.netty;

import java.net.Socket;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/** The certificate chain and key that a broker serves, which can be replaced. Thread-safe. */
public final class ServerCertificate extends X509ExtendedKeyManager {
  private volatile PemKeyManagers.LoadedKey key;

  /**
   * Reads a PEM certificate chain and its PKCS#8 key.
   *
   * @throws IllegalArgumentException if a file is unusable
   */
  public ServerCertificate(Path certificateFile, Path keyFile) {
    key = PemKeyManagers.loadKey(certificateFile, keyFile);
  }

  public List<X509Certificate> getChain() {
    return key.chain();
  }

  /** Affects later handshakes. One that is reading the key at this moment may fail. */
  public void replaceWith(ServerCertificate other) {
    key = other.key;
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal[] issuers, SSLEngine engine) {
    return key.manager().chooseEngineServerAlias(keyType, issuers, engine);
  }

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return key.manager().chooseServerAlias(keyType, issuers, socket);
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return key.manager().getServerAliases(keyType, issuers);
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return key.manager().getCertificateChain(alias);
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return key.manager().getPrivateKey(alias);
  }

  @Override
  public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return null;
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[0];
  }
}
