package dev.tiller.spring;

import dev.tiller.client.proxy.spi.RevertibleTransaction;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.aopalliance.aop.Advice;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.aop.aspectj.AspectJPrecedenceInformation;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.support.AopUtils;
import org.springframework.aop.support.DefaultPointcutAdvisor;

/**
 * Discards what a failed call of {@code listener} has staged, before the surrounding advice retries
 * the call or handles its exception.
 *
 * @param position rises along the proxy's advisors
 * @param followsRetry the preceding advice repeats only failed calls, which need not have thrown
 */
record RollbackInterceptor(
    Class<?> targetClass, Method listener, int position, boolean followsRetry)
    implements MethodInterceptor {
  private record Savepoints(SortedMap<Integer, Runnable> byPosition) {}

  /** The clones of an invocation share this attribute, which has the savepoints by position. */
  private static final String SAVEPOINTS_ATTRIBUTE = RollbackInterceptor.class.getName();

  /** Adds one behind each advisor, since advice can fail after the method has returned. */
  static void addToProxy(Advised proxy, Class<?> targetClass, Method listener) {
    Advisor[] advisors = proxy.getAdvisors();
    if (Stream.of(advisors)
        .anyMatch(
            advisor ->
                advisor.getAdvice() instanceof RollbackInterceptor added
                    && added.listener.equals(listener))) {
      return;
    }
    for (int index = advisors.length; index > 0; index--) {
      Advice advice = advisors[index - 1].getAdvice();
      if (!(advice instanceof RollbackInterceptor)) {
        Advice interceptor = new RollbackInterceptor(targetClass, listener, index, isRetry(advice));
        proxy.addAdvisor(index, new DefaultPointcutAdvisor(interceptor));
      }
    }
  }

  /** Other advice may repeat calls that have succeeded, as for each of several tenants. */
  private static boolean isRetry(Advice advice) {
    String name =
        advice instanceof AspectJPrecedenceInformation aspect
            ? aspect.getAspectName()
            : advice.getClass().getSimpleName();
    return name.toLowerCase(Locale.ROOT).contains("retry");
  }

  @Override
  public @Nullable Object invoke(MethodInvocation invocation) throws Throwable {
    if (isListener(invocation.getMethod())) {
      for (Object argument : invocation.getArguments()) {
        if (argument instanceof RevertibleTransaction transaction) {
          Runnable rollback = startCall((ProxyMethodInvocation) invocation, transaction);
          try {
            Object result = invocation.proceed();
            if (result instanceof CompletableFuture<?> future
                && future.isCompletedExceptionally()) {
              rollback.run();
            }
            return result;
          } catch (Throwable failure) {
            rollback.run();
            throw failure;
          }
        }
      }
    }
    return invocation.proceed();
  }

  /** Discards the call that this one retries, and returns the rollback of this one. */
  private Runnable startCall(ProxyMethodInvocation invocation, RevertibleTransaction transaction) {
    Savepoints savepoints = (Savepoints) invocation.getUserAttribute(SAVEPOINTS_ATTRIBUTE);
    if (savepoints == null) {
      savepoints = new Savepoints(new TreeMap<>());
      invocation.setUserAttribute(SAVEPOINTS_ATTRIBUTE, savepoints);
    }
    Runnable earlierRollback = savepoints.byPosition().get(position);
    if (earlierRollback != null) {
      earlierRollback.run();
    }
    // The advice behind this position starts anew.
    savepoints.byPosition().tailMap(position).clear();
    if (followsRetry) {
      savepoints.byPosition().put(position, transaction.createRetrySavepoint());
    }
    return transaction.createSavepoint();
  }

  /** The proxy's method may be that of an interface, with erased parameter types. */
  private boolean isListener(Method method) {
    return method.getName().equals(listener.getName())
        && (hasListenersParameters(method)
            || hasListenersParameters(AopUtils.getMostSpecificMethod(method, targetClass)));
  }

  private boolean hasListenersParameters(Method method) {
    return Arrays.equals(method.getParameterTypes(), listener.getParameterTypes());
  }
}
