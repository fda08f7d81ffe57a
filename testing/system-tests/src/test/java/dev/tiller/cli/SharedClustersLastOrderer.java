package dev.tiller.cli;

import dev.tiller.cli.security.UsesSecuredCluster;
import java.util.Comparator;
import org.junit.jupiter.api.ClassDescriptor;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.ClassOrdererContext;
import org.junit.jupiter.api.extension.ExtendWith;

/** Delays the start of the shared clusters, whose brokers use CPU time even while they are idle. */
public final class SharedClustersLastOrderer implements ClassOrderer {
  /** In execution order. SECURED classes run one at a time, so POOLED ones use the other cores. */
  private enum ClusterType {
    NONE,
    SECURED,
    POOLED
  }

  @Override
  public void orderClasses(ClassOrdererContext context) {
    context
        .getClassDescriptors()
        .sort(Comparator.comparing(SharedClustersLastOrderer::getClusterType));
  }

  private static ClusterType getClusterType(ClassDescriptor descriptor) {
    if (descriptor.isAnnotated(UsesSecuredCluster.class)) {
      return ClusterType.SECURED;
    }
    return descriptor.isAnnotated(ExtendWith.class) ? ClusterType.POOLED : ClusterType.NONE;
  }
}
