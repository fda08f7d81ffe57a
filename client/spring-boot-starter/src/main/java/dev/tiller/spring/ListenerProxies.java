package dev.tiller.spring;

import dev.tiller.client.Transaction;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.springframework.aop.Advisor;
import org.springframework.aop.PointcutAdvisor;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.aop.interceptor.AsyncExecutionInterceptor;
import org.springframework.aop.support.AopUtils;
import org.springframework.core.DecoratingProxy;
import org.springframework.core.ResolvableType;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.core.annotation.MergedAnnotations;
import org.springframework.scheduling.annotation.Async;

/** Ensures that the advice around a listener cannot commit a call that failed or still runs. */
final class ListenerProxies {
  /** The simple names of the annotations of Spring, Spring Retry and Resilience4j. */
  private static final Set<String> RETRY_ANNOTATIONS =
      Set.of("Retryable", "Retry", "CircuitBreaker");

  private ListenerProxies() {}

  /** Throws {@link IllegalArgumentException} if the proxies of {@code bean} are not supported. */
  static void prepareProxies(Object bean, Method method) {
    Class<?> targetClass = findTargetClass(bean);
    checkSynchronous(
        method.getReturnType() == void.class
            && !AnnotatedElementUtils.hasAnnotation(method, Async.class)
            && !AnnotatedElementUtils.hasAnnotation(targetClass, Async.class));
    for (Object target = bean;
        target instanceof Advised proxy;
        target = AopProxyUtils.getSingletonTarget(proxy)) {
      for (Advisor advisor : proxy.getAdvisors()) {
        checkSynchronous(!isAsynchronous(advisor, method, targetClass));
      }
    }
    if (hasTransaction(method, targetClass)
        && (!addRollbacks(bean, method) || findInnermostObject(bean) instanceof Advised)
        && hasRetryAnnotation(method, targetClass)) {
      throw new IllegalArgumentException(
          "a retry through a frozen, opaque or scoped proxy would commit the outputs of failed calls");
    }
  }

  /**
   * Adds a {@link RollbackInterceptor} to each proxy of {@code bean}. Returns false if one is
   * frozen or opaque.
   */
  static boolean addRollbacks(Object bean, Method method) {
    boolean isCovered = true;
    Object target = bean;
    while (target instanceof Advised proxy) {
      if (proxy.isFrozen()) {
        isCovered = false;
      } else {
        RollbackInterceptor.addToProxy(proxy, findTargetClass(bean), method);
      }
      target = AopProxyUtils.getSingletonTarget(proxy);
    }
    return isCovered && !AopUtils.isAopProxy(target);
  }

  /** Returns the class behind all proxies of {@code bean}, including an opaque one. */
  static Class<?> findTargetClass(Object bean) {
    Object innermost = findInnermostObject(bean);
    return innermost instanceof DecoratingProxy proxy
        ? proxy.getDecoratedClass()
        : AopProxyUtils.ultimateTargetClass(innermost);
  }

  /** Returns the target of {@code bean}, or the scoped or opaque proxy that hides it. */
  static Object findInnermostObject(Object bean) {
    Object target = AopProxyUtils.getSingletonTarget(bean);
    return target == null ? bean : findInnermostObject(target);
  }

  /** The parameter's type may be a variable of a superclass of {@code targetClass}. */
  static boolean hasTransaction(Method method, Class<?> targetClass) {
    return IntStream.range(0, method.getParameterCount())
        .mapToObj(index -> ResolvableType.forMethodParameter(method, index, targetClass).toClass())
        .anyMatch(Transaction.class::equals);
  }

  private static void checkSynchronous(boolean isSynchronous) {
    if (!isSynchronous) {
      throw new IllegalArgumentException(
          "it must return void and not be @Async, because its message is committed when it returns");
    }
  }

  private static boolean isAsynchronous(Advisor advisor, Method method, Class<?> targetClass) {
    return advisor.getAdvice() instanceof AsyncExecutionInterceptor
        && (!(advisor instanceof PointcutAdvisor conditional)
            || (conditional.getPointcut().getClassFilter().matches(targetClass)
                && conditional.getPointcut().getMethodMatcher().matches(method, targetClass)));
  }

  /** A fallback method counts as a retry, since it also replaces a failed call. */
  static boolean hasRetryAnnotation(Method method, Class<?> targetClass) {
    return List.of(method, targetClass).stream()
        .flatMap(
            element ->
                MergedAnnotations.from(element, MergedAnnotations.SearchStrategy.TYPE_HIERARCHY)
                    .stream())
        .anyMatch(
            annotation ->
                RETRY_ANNOTATIONS.contains(annotation.getType().getSimpleName())
                    || !annotation.getValue("fallbackMethod").orElse("").equals(""));
  }
}
