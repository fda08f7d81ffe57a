package dev.tiller.cli.security;

import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;

/** Gives a local cluster the security that {@code tiller security init} sets up. */
public final class SecuredClusters {
  private SecuredClusters() {}

  /** Creates {@code files} for the loopback address and configures {@code builder} to use them. */
  public static LocalCluster.Builder enableSecurity(
      LocalCluster.Builder builder, SecurityFiles files)
      throws GeneralSecurityException, IOException {
    files.createFiles(List.of("127.0.0.1"), Duration.ofDays(1));
    String rootToken = files.readRootToken();
    List<String> arguments =
        List.of("--security-dir", files.getBrokerDirectory().path().toString());
    return builder
        .configureBrokers(broker -> broker.addArguments(arguments))
        .configureClients(client -> client.tlsCaFile(files.getCaFile()).token(rootToken));
  }
}
