package dev.tiller.spring;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfigurationPackages;
import org.springframework.core.io.Resource;
import org.springframework.core.io.support.PathMatchingResourcePatternResolver;
import org.springframework.core.io.support.ResourcePatternResolver;
import org.springframework.core.type.MethodMetadata;
import org.springframework.core.type.classreading.CachingMetadataReaderFactory;
import org.springframework.core.type.classreading.MetadataReader;
import org.springframework.core.type.classreading.MetadataReaderFactory;
import org.springframework.core.type.filter.AbstractTypeHierarchyTraversingFilter;
import org.springframework.core.type.filter.TypeFilter;
import org.springframework.util.ClassUtils;

/** Finds the application's classes that declare or inherit a {@link TillerListener} method. */
final class ListenerClassScanner {
  private static final Log LOG = LogFactory.getLog(ListenerClassScanner.class);
  private static final TypeFilter LISTENER_FILTER =
      new AbstractTypeHierarchyTraversingFilter(true, true) {
        @Override
        protected boolean matchSelf(MetadataReader reader) {
          return reader.getAnnotationMetadata().hasAnnotatedMethods(TillerListener.class.getName());
        }
      };

  private ListenerClassScanner() {}

  /** Reads the class files of the auto-configuration packages, and loads only the matches. */
  static List<Class<?>> findListenerClasses(ConfigurableListableBeanFactory beans) {
    if (!AutoConfigurationPackages.has(beans)) {
      return List.of();
    }
    ClassLoader loader = beans.getBeanClassLoader();
    ResourcePatternResolver resolver = new PathMatchingResourcePatternResolver(loader);
    MetadataReaderFactory readers = new CachingMetadataReaderFactory(loader);
    List<Class<?>> classes = new ArrayList<>();
    try {
      for (String packageName : AutoConfigurationPackages.get(beans)) {
        // The default package would include every library.
        if (packageName.isEmpty()) {
          continue;
        }
        String directory = ClassUtils.convertClassNameToResourcePath(packageName);
        for (Resource file : resolver.getResources("classpath*:" + directory + "/**/*.class")) {
          MetadataReader reader = readers.getMetadataReader(file);
          if (LISTENER_FILTER.match(reader, readers)) {
            addIfLoadable(classes, reader.getClassMetadata().getClassName(), loader);
          }
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot scan for @TillerListener methods", failure);
    }
    return classes;
  }

  /**
   * Returns the classes of any package whose constructors or static methods {@code method} calls.
   */
  static List<Class<?>> findCalledListenerClasses(
      MethodMetadata method, @Nullable ClassLoader loader, MetadataReaderFactory readers) {
    List<Class<?>> classes = new ArrayList<>();
    try {
      Resource file = readers.getMetadataReader(method.getDeclaringClassName()).getResource();
      for (String name : BeanMethodReader.listCalledClasses(file, method.getMethodName())) {
        if (isListenerClass(name, readers)) {
          addIfLoadable(classes, name, loader);
        }
      }
    } catch (IOException | IllegalArgumentException failure) {
      LOG.debug("Cannot read the class file of " + method.getDeclaringClassName(), failure);
    }
    return classes;
  }

  private static boolean isListenerClass(String name, MetadataReaderFactory readers) {
    try {
      return !name.startsWith("java.")
          && LISTENER_FILTER.match(readers.getMetadataReader(name), readers);
    } catch (IOException failure) {
      // The class belongs to an optional dependency that is missing.
      return false;
    }
  }

  /** A class whose optional dependency is missing cannot be a bean's. */
  private static void addIfLoadable(
      List<Class<?>> classes, String name, @Nullable ClassLoader loader) {
    try {
      classes.add(ClassUtils.forName(name, loader));
    } catch (ClassNotFoundException | LinkageError failure) {
      // The class is skipped.
    }
  }
}
