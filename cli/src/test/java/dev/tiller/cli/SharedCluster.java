package dev.tiller.cli;

import dev.tiller.verifier.cluster.LocalBroker;
import dev.tiller.verifier.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/**
 * Injects one cluster of three broker processes into all tests of this module. After each test it
 * resumes and restarts the brokers, and fails the test if one has crashed.
 */
public final class SharedCluster extends TypeBasedParameterResolver<LocalCluster>
    implements AfterEachCallback {
  /** These flags shorten the start on a machine with few cores. */
  public static final List<String> JVM_FLAGS =
      List.of("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2");

  @Override
  public LocalCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return getCluster(context);
  }

  @Override
  public void afterEach(ExtensionContext context) {
    restoreBrokers(getCluster(context));
    getCluster(context).requireNoCrash();
  }

  /** Resumes or restarts every broker and waits until all are ready. */
  public static void restoreBrokers(LocalCluster cluster) {
    for (LocalBroker broker : cluster.getBrokers()) {
      if (broker.isAlive()) {
        broker.getProcess().resume();
      } else {
        broker.start();
      }
    }
    cluster.awaitReady();
  }

  private static LocalCluster getCluster(ExtensionContext context) {
    return context
        .getRoot()
        .getStore(Namespace.GLOBAL)
        .computeIfAbsent(SharedCluster.class, key -> startCluster(), LocalCluster.class);
  }

  private static LocalCluster startCluster() {
    try {
      return LocalCluster.builder(3)
          .configureBrokers(broker -> broker.addJvmFlags(JVM_FLAGS))
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
