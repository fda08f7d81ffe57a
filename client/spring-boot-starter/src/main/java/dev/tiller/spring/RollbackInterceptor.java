package dev.tiller.spring;

import dev.tiller.client.proxy.spi.RevertibleTransaction;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.support.AopUtils;
import org.springframework.aop.support.DefaultPointcutAdvisor;

/**
 * Discards what a failed call of {@code listener} has staged, before the surrounding advice retries
 * the call or handles its exception.
 */
record RollbackInterceptor(Class<?> targetClass, Method listener) implements MethodInterceptor {
  /** Adds it behind each advisor, since advice can fail after the method has returned. */
  void addToProxy(Advised proxy) {
    Advisor[] advisors = proxy.getAdvisors();
    if (Stream.of(advisors).map(Advisor::getAdvice).anyMatch(this::equals)) {
      return;
    }
    for (int index = advisors.length; index > 0; index--) {
      if (!(advisors[index - 1].getAdvice() instanceof RollbackInterceptor)) {
        proxy.addAdvisor(index, new DefaultPointcutAdvisor(this));
      }
    }
  }

  @Override
  public @Nullable Object invoke(MethodInvocation invocation) throws Throwable {
    if (isListener(invocation.getMethod())) {
      for (Object argument : invocation.getArguments()) {
        if (argument instanceof RevertibleTransaction transaction) {
          Runnable rollback = transaction.createSavepoint();
          try {
            return invocation.proceed();
          } catch (Throwable failure) {
            rollback.run();
            throw failure;
          }
        }
      }
    }
    return invocation.proceed();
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
