package dev.tiller.cli;

import java.util.Comparator;
import org.junit.jupiter.api.ClassDescriptor;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.ClassOrdererContext;
import org.junit.jupiter.api.extension.ExtendWith;

/** Delays the start of the shared clusters, whose brokers use CPU time even while they are idle. */
public final class SharedClustersLastOrderer implements ClassOrderer {
  @Override
  public void orderClasses(ClassOrdererContext context) {
    context
        .getClassDescriptors()
        .sort(Comparator.comparing(SharedClustersLastOrderer::hasExtension));
  }

  /** Every extension in this module injects a shared cluster. */
  private static boolean hasExtension(ClassDescriptor descriptor) {
    return !descriptor.findRepeatableAnnotations(ExtendWith.class).isEmpty();
  }
}
