package dev.tiller.cli.security;

import dev.tiller.cli.SharedCluster;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.localcluster.Directories;
import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** Three brokers with TLS and tokens, and a client with the root token. */
public record SecuredCluster(LocalCluster cluster, SecurityFiles files, TillerClient root)
    implements AutoCloseable {
  /** Injects one instance into all tests of this module. */
  static final class Resolver extends TypeBasedParameterResolver<SecuredCluster> {
    @Override
    public SecuredCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .computeIfAbsent(SecuredCluster.class, key -> startCluster(), SecuredCluster.class);
    }
  }

  public String createToken(String name, TokenGrant... grants) {
    return root.getAdminClient().createToken(name, List.of(grants)).join();
  }

  /** Connects with a new token that has {@code grants}. */
  TillerClient connectClient(TokenGrant... grants) {
    return cluster
        .createClientBuilder()
        .token(createToken("token-" + UUID.randomUUID(), grants))
        .build();
  }

  @Override
  public void close() {
    root.close();
    cluster.close();
    Directories.deleteRecursively(files.directory());
    cluster.requireNoCrash();
  }

  private static SecuredCluster startCluster() {
    try {
      SecurityFiles files = new SecurityFiles(Files.createTempDirectory("tiller-security-"));
      LocalCluster cluster =
          SecuredClusters.enableSecurity(LocalCluster.builder(3), files)
              .configureBrokers(
                  broker ->
                      broker
                          .addJvmFlags(SharedCluster.JVM_FLAGS)
                          .putEnvironment(Map.of("TILLER_LOG_LEVEL", "DEBUG")))
              .start();
      return new SecuredCluster(cluster, files, cluster.createClientBuilder().build());
    } catch (GeneralSecurityException | IOException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
