package dev.tiller.spring;

import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.BeansException;
import org.springframework.beans.factory.annotation.AnnotatedBeanDefinition;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.core.ResolvableType;
import org.springframework.core.type.MethodMetadata;
import org.springframework.core.type.classreading.CachingMetadataReaderFactory;
import org.springframework.core.type.classreading.MetadataReaderFactory;
import org.springframework.util.ClassUtils;
import org.springframework.util.function.SingletonSupplier;

/**
 * Finds the classes that beans' declared types hide: those of lazy beans, and behind JDK proxies.
 * It leaves out the classes that other beans declare, since a proxy or an alias may lead to those.
 */
final class HiddenListenerFinder {
  private static final Log LOG = LogFactory.getLog(HiddenListenerFinder.class);

  private final ConfigurableListableBeanFactory beans;
  private final Map<String, Class<?>> declaredTypes;
  private final MetadataReaderFactory readers;
  private final Supplier<List<Class<?>>> undeclaredListenerClasses =
      SingletonSupplier.of(this::findUndeclaredListenerClasses);

  /** {@code declaredTypes} has the type of each bean by its name. */
  HiddenListenerFinder(ConfigurableListableBeanFactory beans, Map<String, Class<?>> declaredTypes) {
    this.beans = beans;
    this.declaredTypes = declaredTypes;
    readers = new CachingMetadataReaderFactory(beans.getBeanClassLoader());
  }

  /** Returns the classes by bean name, with one name for each object. */
  Map<String, Class<?>> findHiddenClasses() {
    Map<String, Object> instances = new LinkedHashMap<>();
    Map<String, BeansException> failures = new LinkedHashMap<>();
    for (String name : declaredTypes.keySet().stream().filter(this::mayHideListener).toList()) {
      try {
        instances.put(name, beans.getBean(name));
      } catch (BeansException failure) {
        failures.put(name, failure);
      }
    }
    Set<Object> targets = Collections.newSetFromMap(new IdentityHashMap<>());
    Map<String, Class<?>> classes = new LinkedHashMap<>();
    instances.entrySet().stream()
        .sorted(Comparator.comparing(entry -> AopUtils.isJdkDynamicProxy(entry.getValue())))
        .forEachOrdered(
            entry -> {
              Class<?> type = ListenerProxies.findTargetClass(entry.getValue());
              if (!isDeclared(type)
                  && targets.add(ListenerProxies.findInnermostObject(entry.getValue()))) {
                classes.put(entry.getKey(), type);
              }
            });
    failures.forEach((name, failure) -> checkFailure(name, failure, classes.values()));
    return classes;
  }

  /** Throws {@code failure} unless other beans have every listener class that this one may have. */
  private void checkFailure(
      String name, BeansException failure, Collection<Class<?>> foundClasses) {
    if (!foundClasses.containsAll(listPossibleListenerClasses(name))) {
      throw failure;
    }
    LOG.warn("Cannot create the lazy bean " + name + ", which may be a listener", failure);
  }

  private boolean mayHideListener(String name) {
    if (beans.containsSingleton(name)) {
      return Proxy.isProxyClass(declaredTypes.getOrDefault(name, Object.class));
    }
    return !listPossibleListenerClasses(name).isEmpty();
  }

  private List<Class<?>> listPossibleListenerClasses(String name) {
    if (!beans.containsBeanDefinition(name)) {
      return List.of();
    }
    BeanDefinition definition = beans.getMergedBeanDefinition(name);
    if (!definition.isSingleton() || definition.getFactoryMethodName() == null) {
      return List.of();
    }
    return Stream.concat(undeclaredListenerClasses.get().stream(), streamCalledClasses(name))
        .filter(listener -> isSupertype(definition.getResolvableType(), listener))
        .toList();
  }

  /** A library's listener is outside the scanned packages, but its bean method may name it. */
  private Stream<Class<?>> streamCalledClasses(String name) {
    MethodMetadata method =
        beans.getBeanDefinition(name) instanceof AnnotatedBeanDefinition definition
            ? definition.getFactoryMethodMetadata()
            : null;
    return method == null
        ? Stream.empty()
        : ListenerClassScanner.findCalledListenerClasses(
                method, beans.getBeanClassLoader(), readers)
            .stream()
            .filter(this::mayBeHidden);
  }

  /** A generic {@code listener} may have any type arguments. */
  private static boolean isSupertype(ResolvableType type, Class<?> listener) {
    return listener.getTypeParameters().length == 0
        ? type.isAssignableFrom(ResolvableType.forClass(listener))
        : type.resolve() != null && type.toClass().isAssignableFrom(listener);
  }

  private List<Class<?>> findUndeclaredListenerClasses() {
    return ListenerClassScanner.findListenerClasses(beans).stream()
        .filter(this::mayBeHidden)
        .toList();
  }

  private boolean mayBeHidden(Class<?> type) {
    return !Modifier.isAbstract(type.getModifiers()) && !isDeclared(type);
  }

  private boolean isDeclared(Class<?> type) {
    return declaredTypes.values().stream().map(ClassUtils::getUserClass).anyMatch(type::equals);
  }
}
