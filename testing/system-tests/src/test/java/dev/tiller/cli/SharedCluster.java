package dev.tiller.cli;

import static java.util.function.Predicate.not;

import dev.tiller.cli.ClusterPool.Reservation;
import dev.tiller.localcluster.LocalBroker;
import dev.tiller.localcluster.LocalCluster;
import java.util.List;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;
import org.opentest4j.TestAbortedException;

/**
 * Injects a cluster of three broker processes. A test class has exclusive use of its cluster, which
 * later classes reuse. After each test this extension resumes and restarts the brokers, and fails
 * the test if one has crashed.
 */
public final class SharedCluster extends TypeBasedParameterResolver<LocalCluster>
    implements AfterEachCallback {
  /** These flags shorten the start on a machine with few cores. */
  public static final List<String> JVM_FLAGS = List.of("-Xmx512m", "-XX:ActiveProcessorCount=2");

  @Override
  public LocalCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return getCluster(context);
  }

  @Override
  public void afterEach(ExtensionContext context) {
    LocalCluster cluster = getCluster(context);
    if (context
        .getExecutionException()
        .filter(not(TestAbortedException.class::isInstance))
        .isPresent()) {
      cluster.getBrokers().forEach(broker -> printBrokerState(broker, context.getDisplayName()));
    }
    restoreBrokers(cluster);
    cluster.requireNoCrash();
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

  private static void printBrokerState(LocalBroker broker, String failedTestName) {
    System.err.printf(
        "%s after the failure of %s: alive=%b, stopped=%b. Its log ends with:%n%s%n",
        broker,
        failedTestName,
        broker.isAlive(),
        broker.getProcess().isStopped(),
        broker.readLogTail());
  }

  private static LocalCluster getCluster(ExtensionContext context) {
    if (context.getTestMethod().isPresent()) {
      return getCluster(context.getParent().orElseThrow());
    }
    ClusterPool pool =
        context
            .getRoot()
            .getStore(Namespace.GLOBAL)
            .computeIfAbsent(ClusterPool.class, key -> new ClusterPool(), ClusterPool.class);
    return context
        .getStore(Namespace.GLOBAL)
        .computeIfAbsent(Reservation.class, key -> pool.reserveCluster(), Reservation.class)
        .cluster();
  }
}
