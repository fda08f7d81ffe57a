package dev.tiller.protocol;

import dev.tiller.protocol.wire.Hello;
import java.util.OptionalInt;

/** The protocol versions that this release supports. */
public final class ProtocolVersion {
  public static final int MIN = 3;
  public static final int MAX = 5;

  private ProtocolVersion() {}

  /** Starts a connection's first frame. {@code token} is empty on a cluster without security. */
  public static Hello.Builder createHello(String token) {
    return Hello.newBuilder().setMinVersion(MIN).setMaxVersion(MAX).setToken(token);
  }

  /** Starts a broker's first frame, which a peer below the cluster's required version refuses. */
  public static Hello.Builder createBrokerHello(String credential, int requiredVersion) {
    return createHello(credential)
        .setFromBroker(true)
        .setMinVersion(Math.max(MIN, requiredVersion));
  }

  /** Returns whether {@code hello} and a broker's {@code clusterId} name different clusters. */
  public static boolean isOtherCluster(Hello hello, String clusterId) {
    return !clusterId.isEmpty()
        && !hello.getClusterId().isEmpty()
        && !clusterId.equals(hello.getClusterId());
  }

  /** Returns the highest version that both sides support, if any. */
  public static OptionalInt negotiateVersion(Hello hello) {
    int version = Math.min(MAX, hello.getMaxVersion());
    return version >= Math.max(MIN, hello.getMinVersion())
        ? OptionalInt.of(version)
        : OptionalInt.empty();
  }
}
