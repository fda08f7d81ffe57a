package dev.tiller.spring;

import dev.tiller.client.TillerClient;
import dev.tiller.client.Worker;
import dev.tiller.client.WorkerBuilder;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.autoproxy.AutoProxyUtils;
import org.springframework.aop.scope.ScopedProxyUtils;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.convert.DurationStyle;
import org.springframework.context.SmartLifecycle;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.core.annotation.AnnotationUtils;

/**
 * Runs one worker for each {@link TillerListener} method. They start after all other beans, and
 * close before any is destroyed. Thread-safe.
 */
public final class TillerListeners implements SmartLifecycle {
  private final ConfigurableListableBeanFactory beans;
  private final TillerClient client;
  private final Duration closeTimeout;
  private volatile List<Worker> workers = List.of();

  /** Null unless the workers run. */
  private volatile @Nullable CompletableFuture<@Nullable Void> stopped;

  TillerListeners(
      ConfigurableListableBeanFactory beans, TillerClient client, Duration closeTimeout) {
    this.beans = beans;
    this.client = client;
    this.closeTimeout = closeTimeout;
  }

  /** Returns the running workers, as for a health indicator or to pause them. */
  public List<Worker> getWorkers() {
    return workers;
  }

  /** Starts no worker if any method is invalid. */
  @Override
  public synchronized void start() {
    if (isRunning()) {
      return;
    }
    workers = prepareWorkers().stream().map(Supplier::get).toList();
    CompletableFuture<@Nullable Void> signal = new CompletableFuture<>();
    stopped = signal;
    if (!workers.isEmpty()) {
      // The client's threads are daemons, so an application without a web server would exit.
      Thread keepAlive = new Thread(signal::join, "tiller-listeners");
      keepAlive.setDaemon(false);
      keepAlive.start();
    }
  }

  @Override
  public synchronized void stop() {
    workers.stream()
        .map(worker -> worker.closeAsync(closeTimeout))
        .toList()
        .forEach(CompletableFuture::join);
    workers = List.of();
    CompletableFuture<@Nullable Void> signal = stopped;
    stopped = null;
    if (signal != null) {
      signal.complete(null);
    }
  }

  @Override
  public boolean isRunning() {
    return stopped != null;
  }

  private List<Supplier<Worker>> prepareWorkers() {
    List<Supplier<Worker>> starters = new ArrayList<>();
    for (Map.Entry<String, Class<?>> entry : findBeanClasses().entrySet()) {
      if (AnnotationUtils.isCandidateClass(entry.getValue(), TillerListener.class)) {
        MethodIntrospector.MetadataLookup<TillerListener> lookup =
            method -> AnnotatedElementUtils.findMergedAnnotation(method, TillerListener.class);
        MethodIntrospector.selectMethods(entry.getValue(), lookup)
            .forEach(
                (method, listener) ->
                    starters.add(prepareWorker(entry.getKey(), method, listener)));
      }
    }
    return starters;
  }

  private Map<String, Class<?>> findBeanClasses() {
    Map<String, Class<?>> classes = new LinkedHashMap<>();
    for (String name : beans.getBeanNamesForType(Object.class)) {
      Class<?> type = AutoProxyUtils.determineTargetClass(beans, name);
      if (type != null && !ScopedProxyUtils.isScopedTarget(name)) {
        classes.put(name, type);
      }
    }
    classes.putAll(new HiddenListenerFinder(beans, classes).findHiddenClasses());
    return classes;
  }

  private Supplier<Worker> prepareWorker(String beanName, Method method, TillerListener listener) {
    try {
      MethodHandler handler = new MethodHandler(beans.getBean(beanName), method);
      WorkerBuilder builder =
          client
              .newWorker(Stream.of(listener.value()).map(this::resolveText).toList())
              .concurrency(Integer.parseInt(resolveText(listener.concurrency())));
      String leaseDuration = resolveText(listener.leaseDuration());
      if (!leaseDuration.isEmpty()) {
        builder.leaseDuration(DurationStyle.detectAndParse(leaseDuration));
      }
      String maxRunLength = resolveText(listener.maxRunLength());
      if (!maxRunLength.isEmpty()) {
        builder.maxRunLength(Integer.parseInt(maxRunLength));
      }
      return () -> builder.start(handler);
    } catch (IllegalArgumentException exception) {
      throw new IllegalStateException(
          "@TillerListener %s is invalid: %s".formatted(method, exception.getMessage()), exception);
    }
  }

  private String resolveText(String text) {
    return Objects.requireNonNullElse(beans.resolveEmbeddedValue(text), "");
  }
}
