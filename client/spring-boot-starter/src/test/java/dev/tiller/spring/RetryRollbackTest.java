package dev.tiller.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Transaction;
import dev.tiller.client.proxy.spi.RevertibleTransaction;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.aopalliance.aop.Advice;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.aop.framework.ProxyFactory;

/** Which calls of a proxied bean keep their outputs. */
class RetryRollbackTest {
  @Retention(RetentionPolicy.RUNTIME)
  @interface Retry {}

  @Retention(RetentionPolicy.RUNTIME)
  @interface Bulkhead {
    String fallbackMethod();
  }

  static class Step<T> {
    private int callCount;

    /** Returns whether the call has succeeded, as every second one does. */
    @Retry
    public boolean runStep(T transaction) {
      ((Transaction) transaction).send("output" + ++callCount, null, new byte[0]);
      return callCount % 2 == 0;
    }

    @Bulkhead(fallbackMethod = "ignoreFailure")
    public CompletableFuture<Void> failStepInFuture(Transaction transaction) {
      transaction.send("failed", null, new byte[0]);
      return CompletableFuture.failedFuture(new IllegalStateException("the method fails"));
    }

    @Bulkhead(fallbackMethod = "ignoreFailure")
    public void failStep(Transaction transaction) {
      transaction.send("failed", null, new byte[0]);
      throw new IllegalStateException("the method fails");
    }
  }

  static class BillingStep extends Step<Transaction> {}

  static class ResultRetryAdvice implements MethodInterceptor {
    @Override
    public Object invoke(MethodInvocation invocation) throws Throwable {
      return proceedWithClone(invocation).equals(true) ? true : proceedWithClone(invocation);
    }
  }

  static class TwoTenantAdvice implements MethodInterceptor {
    @Override
    public Object invoke(MethodInvocation invocation) throws Throwable {
      proceedWithClone(invocation);
      return proceedWithClone(invocation);
    }
  }

  private final List<Object> outputQueues = new ArrayList<>();
  private final Transaction transaction =
      (Transaction)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {RevertibleTransaction.class},
              (proxy, method, arguments) -> {
                if (method.getName().equals("send")) {
                  return outputQueues.add(arguments[0]);
                }
                int count = outputQueues.size();
                return (Runnable) () -> outputQueues.subList(count, outputQueues.size()).clear();
              });

  @Test
  void callThatIsRetriedForItsResultKeepsNoOutput() {
    createBean(new ResultRetryAdvice()).runStep(transaction);

    assertThat(outputQueues).containsExactly("output2");
  }

  @Test
  void callsThatOtherAdviceRepeatsKeepTheirOutputs() {
    createBean(new TwoTenantAdvice(), new ResultRetryAdvice()).runStep(transaction);

    assertThat(outputQueues).containsExactly("output2", "output4");
  }

  @Test
  void callThatAFallbackReplacesKeepsNoOutput() {
    MethodInterceptor fallback =
        invocation -> {
          try {
            return invocation.proceed();
          } catch (IllegalStateException failure) {
            return null;
          }
        };

    createBean(fallback).failStep(transaction);

    assertThat(outputQueues).isEmpty();
  }

  @Test
  void callThatReturnsAFailedFutureKeepsNoOutput() {
    assertThat(
            createBean((MethodInterceptor) MethodInvocation::proceed).failStepInFuture(transaction))
        .isCompletedExceptionally();

    assertThat(outputQueues).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Only the advice knows that it has rejected the result and called a fallback",
      withExceptions = AssertionError.class)
  void callWhoseResultAFallbackReplacesKeepsNoOutput() {
    MethodInterceptor fallback =
        invocation -> invocation.proceed().equals(true) ? true : runFallback();

    createBean(fallback).runStep(transaction);

    assertThat(outputQueues).containsExactly("fallback");
  }

  private boolean runFallback() {
    transaction.send("fallback", null, new byte[0]);
    return true;
  }

  private static BillingStep createBean(Advice... adviceChain) {
    ProxyFactory factory = new ProxyFactory(new BillingStep());
    List.of(adviceChain).forEach(factory::addAdvice);
    return (BillingStep)
        new RetryRollbackPostProcessor().postProcessAfterInitialization(factory.getProxy(), "bean");
  }

  private static Object proceedWithClone(MethodInvocation invocation) throws Throwable {
    return ((ProxyMethodInvocation) invocation).invocableClone().proceed();
  }
}
