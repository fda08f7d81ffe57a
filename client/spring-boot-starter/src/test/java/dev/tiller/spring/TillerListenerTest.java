package dev.tiller.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Producer;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.Transaction;
import dev.tiller.client.Worker;
import dev.tiller.client.WorkerStatus;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.StoredMessage;
import dev.tiller.junit.EmbeddedBroker;
import dev.tiller.junit.TillerExtension;
import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.sdk.testing.junit5.OpenTelemetryExtension;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.aop.Advisor;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.interceptor.AsyncExecutionInterceptor;
import org.springframework.aop.support.DefaultPointcutAdvisor;
import org.springframework.aop.support.annotation.AnnotationMatchingPointcut;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.support.DefaultListableBeanFactory;
import org.springframework.boot.Banner;
import org.springframework.boot.autoconfigure.AutoConfigurationPackage;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Role;
import org.springframework.context.annotation.Scope;
import org.springframework.context.annotation.ScopedProxyMode;
import org.springframework.scheduling.annotation.Async;

@ExtendWith(TillerExtension.class)
class TillerListenerTest {
  @RegisterExtension
  static final OpenTelemetryExtension TELEMETRY = OpenTelemetryExtension.create();

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @EnableAutoConfiguration
  static class Application {}

  @AutoConfigurationPackage(basePackages = "com.example")
  @ImportAutoConfiguration(TillerAutoConfiguration.class)
  static class ApplicationOfAnotherPackage {}

  static class Pipeline {
    final List<String> invoices = new CopyOnWriteArrayList<>();

    @TillerListener(value = "${queue}", concurrency = "${handlers:4}", leaseDuration = "1m")
    void bookTruck(Transaction transaction, String order, ReceivedMessage message)
        throws IOException {
      transaction.setState(order.getBytes(UTF_8));
      transaction.send(
          message.queue() + "-billing", null, (order + message.attempt()).getBytes(UTF_8));
      if (message.attempt() == 1) {
        throw new IOException("the first attempt fails");
      }
    }

    @TillerListener("${queue}-billing")
    void recordInvoice(byte[] invoice) {
      invoices.add(new String(invoice, UTF_8));
    }

    @Bean
    OpenTelemetry openTelemetry() {
      return TELEMETRY.getOpenTelemetry();
    }
  }

  static class BlockingListener {
    final CountDownLatch started = new CountDownLatch(1);
    final CountDownLatch released = new CountDownLatch(1);

    @TillerListener("${queue}")
    void awaitRelease() throws InterruptedException {
      started.countDown();
      released.await();
    }
  }

  static class ProxiedListener {
    final AtomicInteger adviceCount = new AtomicInteger();

    static class Target {
      @TillerListener("${queue}")
      public void ignoreMessage() {}
    }

    @Bean
    Target createTarget() {
      ProxyFactory factory = new ProxyFactory(new Target());
      factory.addAdvice(
          (MethodInterceptor)
              invocation -> {
                adviceCount.incrementAndGet();
                return invocation.proceed();
              });
      return (Target) factory.getProxy();
    }
  }

  static class DeclaredAsInterface {
    static class Target implements Runnable {
      @Override
      @TillerListener("${queue}")
      public void run() {}
    }

    @Bean
    Runnable createTarget() {
      return new Target();
    }

    @Bean
    CharSequence createUnrelatedBean() {
      return "";
    }
  }

  static class DeclaredAsProxiedInterface {
    static class InheritingTarget extends DeclaredAsInterface.Target implements Cloneable {}

    @Bean
    Cloneable createTarget() {
      return (Cloneable) new ProxyFactory(new InheritingTarget()).getProxy();
    }
  }

  static class ReturnsFuture {
    @TillerListener("queue")
    CompletableFuture<?> handleInvalid() {
      return new CompletableFuture<>();
    }
  }

  static class RunsAsynchronously {
    @Async
    @TillerListener("queue")
    void handleInvalid() {}
  }

  static class SynchronousBase {
    @TillerListener("queue")
    void handleInvalid() {}
  }

  @Async
  static class InheritsIntoAsyncClass extends SynchronousBase {}

  static class HasAsyncAdvice {
    @Bean
    SynchronousBase createTarget() {
      ProxyFactory factory = new ProxyFactory(new SynchronousBase());
      factory.addAdvice(new AsyncExecutionInterceptor(Runnable::run));
      return (SynchronousBase) factory.getProxy();
    }
  }

  /** Stands for the annotation of a retry library. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Retryable {}

  static class RetriesThroughFrozenProxy {
    static class Target {
      @Retryable
      @TillerListener("queue")
      void handleInvalid(Transaction transaction) {}
    }

    @Bean
    Target createTarget() {
      ProxyFactory factory = new ProxyFactory(new Target());
      factory.setFrozen(true);
      return (Target) factory.getProxy();
    }
  }

  static class RetriedService implements Consumer<Transaction> {
    @Override
    @Retryable
    public void accept(Transaction transaction) {}
  }

  /** The listener has no proxy, and passes its transaction to a bean that has one. */
  static class CallsRetriedService {
    static final MethodInterceptor RETRY_ADVICE = new RetryAdvice();

    static class RetryAdvice implements MethodInterceptor {
      @Override
      public Object invoke(MethodInvocation invocation) throws Throwable {
        try {
          return ((ProxyMethodInvocation) invocation).invocableClone().proceed();
        } catch (IllegalStateException failure) {
          return invoke(invocation);
        }
      }
    }

    static class Billing {
      private int callCount;

      @Retryable
      public void sendInvoice(String queue, Transaction transaction) {
        transaction.send(queue + "-billing", "k", new byte[] {(byte) ++callCount});
        if (callCount < 3) {
          transaction.setState(new byte[1]);
          throw new IllegalStateException("the method fails");
        }
      }
    }

    record Listener(Billing billing) {
      @TillerListener("${queue}")
      void bookTruck(ReceivedMessage message, Transaction transaction) {
        billing.sendInvoice(message.queue(), transaction);
      }
    }

    @Bean
    Billing createBilling() {
      ProxyFactory factory = new ProxyFactory(new Billing());
      factory.addAdvice(RETRY_ADVICE);
      return (Billing) factory.getProxy();
    }

    @Bean
    Listener createListener(Billing billing) {
      return new Listener(billing);
    }
  }

  /** The retried bean depends on itself, so its proxy exists before its initialization. */
  static class CallsRetriedServiceInCycle {
    static class CyclicBilling extends CallsRetriedService.Billing {
      @Autowired CyclicBilling self;
    }

    @Bean
    static BeanFactoryPostProcessor allowCycles() {
      return beans -> ((DefaultListableBeanFactory) beans).setAllowCircularReferences(true);
    }

    @Bean
    @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
    static Advisor createRetryAdvisor() {
      return new DefaultPointcutAdvisor(
          AnnotationMatchingPointcut.forMethodAnnotation(Retryable.class),
          CallsRetriedService.RETRY_ADVICE);
    }

    @Bean
    CyclicBilling createBilling() {
      return new CyclicBilling();
    }

    @Bean
    CallsRetriedService.Listener createListener(CyclicBilling billing) {
      return new CallsRetriedService.Listener(billing);
    }
  }

  /** The scoped proxy has no advice of its own, and each of its targets has a retrying proxy. */
  static class CallsScopedRetriedService {
    @Bean
    @Scope(value = BeanDefinition.SCOPE_PROTOTYPE, proxyMode = ScopedProxyMode.TARGET_CLASS)
    CallsRetriedService.Billing createBilling() {
      return new CallsRetriedService().createBilling();
    }

    @Bean
    CallsRetriedService.Listener createListener(CallsRetriedService.Billing billing) {
      return new CallsRetriedService.Listener(billing);
    }
  }

  /** The proxy's method has the erased parameter types of the interface. */
  static class CallsRetriedGenericService {
    static class GenericBilling implements BiConsumer<String, Transaction> {
      private final CallsRetriedService.Billing billing = new CallsRetriedService.Billing();

      @Override
      @Retryable
      public void accept(String queue, Transaction transaction) {
        if (billing.callCount == 0) {
          transaction.park("the retry discards this decision");
        }
        billing.sendInvoice(queue, transaction);
      }
    }

    record Listener(BiConsumer<String, Transaction> billing) {
      @TillerListener("${queue}")
      void bookTruck(ReceivedMessage message, Transaction transaction) {
        billing.accept(message.queue(), transaction);
      }
    }

    @Bean
    @SuppressWarnings("unchecked")
    BiConsumer<String, Transaction> createBilling() {
      ProxyFactory factory = new ProxyFactory(new GenericBilling());
      factory.addAdvice(CallsRetriedService.RETRY_ADVICE);
      return (BiConsumer<String, Transaction>) factory.getProxy();
    }

    @Bean
    Listener createListener(BiConsumer<String, Transaction> billing) {
      return new Listener(billing);
    }
  }

  static class RetriesInOwnLoop {
    private final CallsRetriedService.Billing billing = new CallsRetriedService.Billing();

    @TillerListener("${queue}")
    void bookTruck(ReceivedMessage message, Transaction transaction) {
      while (true) {
        try {
          billing.sendInvoice(message.queue(), transaction);
          return;
        } catch (IllegalStateException failure) {
          // The loop repeats the call.
        }
      }
    }
  }

  /** The method fails in the first call, and the advice around it in the second. */
  static class RetriedListener {
    static class Target {
      private int callCount;

      @TillerListener("${queue}")
      public void bookTruck(ReceivedMessage message, Transaction transaction) {
        transaction.send(message.queue() + "-billing", "k", new byte[] {(byte) ++callCount});
        if (callCount < 3) {
          transaction.setState(new byte[1]);
          transaction.setTimer("reminder", Duration.ZERO, new byte[0]);
        }
        if (callCount == 1) {
          throw new IllegalStateException("the method fails");
        }
      }
    }

    @Bean
    Target createTarget() {
      Target target = new Target();
      ProxyFactory inner = new ProxyFactory(target);
      inner.addAdvice(
          (MethodInterceptor)
              invocation -> {
                Object result = invocation.proceed();
                if (target.callCount == 2) {
                  throw new IllegalStateException("the database's commit fails");
                }
                return result;
              });
      ProxyFactory outer = new ProxyFactory(inner.getProxy());
      outer.setProxyTargetClass(true);
      outer.addAdvice(
          (MethodInterceptor)
              invocation -> {
                while (true) {
                  try {
                    return ((ProxyMethodInvocation) invocation).invocableClone().proceed();
                  } catch (IllegalStateException failure) {
                    assertThat(target.callCount).isLessThan(3);
                  }
                }
              });
      return (Target) outer.getProxy();
    }
  }

  static class HasUnknownParameter {
    @TillerListener("queue")
    void handleInvalid(Integer body) {}
  }

  static class HasUnresolvedQueue {
    @TillerListener("${undefined}")
    void handleInvalid() {}
  }

  private final String queue = UUID.randomUUID().toString();
  private EmbeddedBroker broker;

  @BeforeEach
  void createQueues(EmbeddedBroker embeddedBroker) {
    broker = embeddedBroker;
    for (String name : List.of(queue, queue + "-billing")) {
      broker.getClient().getAdminClient().createQueue(name, QueueOptions.DEFAULT).join();
    }
  }

  @Test
  void returningCommitsAndThrowingNacksAndBothAreTraced() {
    try (ConfigurableApplicationContext context = startApplication(Pipeline.class)) {
      sendMessage(context);

      await().atMost(TIMEOUT).until(() -> TELEMETRY.getSpans().size() == 3);
      assertThat(context.getBean(Pipeline.class).invoices).containsExactly("größe2");
      assertThat(TELEMETRY.getSpans())
          .map(span -> span.getStatus().getStatusCode())
          .containsExactly(StatusCode.ERROR, StatusCode.UNSET, StatusCode.UNSET);
    }
  }

  @Test
  void applicationStaysAliveAndItsCloseLetsARunningHandlerCommit() throws InterruptedException {
    ConfigurableApplicationContext context = startApplication(BlockingListener.class);
    BlockingListener listener = context.getBean(BlockingListener.class);
    sendMessage(context);
    listener.started.await();
    assertThat(hasKeepAliveThread()).isTrue();

    Worker worker = context.getBean(TillerListeners.class).getWorkers().get(0);
    CompletableFuture<Void> closed = CompletableFuture.runAsync(context::close);
    await().atMost(TIMEOUT).until(() -> worker.getStatus().state() == WorkerStatus.State.CLOSING);
    listener.released.countDown();

    assertThat(closed).succeedsWithin(TIMEOUT);
    assertThat(getStats().committedTotal()).isEqualTo(1);
    await().atMost(TIMEOUT).until(() -> !hasKeepAliveThread());
  }

  @Test
  void proxysAdviceAppliesToTheListener() {
    try (ConfigurableApplicationContext context = startApplication(ProxiedListener.class)) {
      sendMessage(context);

      await().atMost(TIMEOUT).until(() -> getStats().committedTotal() == 1);
      assertThat(context.getBean(ProxiedListener.class).adviceCount).hasValue(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        RetriedListener.class,
        CallsRetriedService.class,
        CallsRetriedServiceInCycle.class,
        CallsScopedRetriedService.class,
        CallsRetriedGenericService.class
      })
  void callsThatAdviceRetriesCommitNothing(Class<?> listener) {
    try (ConfigurableApplicationContext context = startApplication(listener)) {
      sendMessage(context);

      await().atMost(TIMEOUT).until(() -> getStats().committedTotal() >= 1);
      assertThat(
              broker
                  .getClient()
                  .getAdminClient()
                  .getMessageAdmin()
                  .peekMessages(queue + "-billing", "k", 10)
                  .join())
          .map(StoredMessage::body)
          .containsExactly(new byte[] {3});
      assertThat(broker.getClient().getLowLevelClient().readState(queue, "k").join()).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "A transaction gets the same calls from a retry loop as from a loop over outputs",
      withExceptions = AssertionError.class)
  void callsThatTheListenerRetriesCommitNothing() {
    callsThatAdviceRetriesCommitNothing(RetriesInOwnLoop.class);
  }

  @ParameterizedTest
  @CsvSource({"true, false, true", "true, false, false", "false, true, true", "false, true, false"})
  void retriedBeanWhoseProxyCannotDiscardFailedCallsIsRefused(
      boolean isFrozen, boolean isOpaque, boolean proxiesClass) {
    ProxyFactory factory = new ProxyFactory(new RetriedService());
    factory.addAdvice(CallsRetriedService.RETRY_ADVICE);
    factory.setProxyTargetClass(proxiesClass);
    factory.setOpaque(isOpaque);
    factory.setFrozen(isFrozen);

    try (ConfigurableApplicationContext context = startApplication(Application.class)) {
      assertThatThrownBy(() -> context.getBeanFactory().initializeBean(factory.getProxy(), "bean"))
          .hasMessageContainingAll("RetriedService.accept", "frozen or opaque");
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {DeclaredAsInterface.class, DeclaredAsProxiedInterface.class})
  void lazyListenerThatIsDeclaredAsAnInterfaceStarts(Class<?> listener) {
    assertLazyListenerStarts(Application.class, listener);
    assertLazyListenerStarts(ApplicationOfAnotherPackage.class, listener);
  }

  @Test
  void lazyListenerFromASeparateFactoryStarts() {
    assertLazyListenerStarts(Application.class, UsesSeparateFactory.class);
  }

  @Test
  @ExpectedToFail(value = "No scan or bean method shows it", withExceptions = AssertionError.class)
  void lazyListenerOfAnotherPackageFromASeparateFactoryStarts() {
    assertLazyListenerStarts(ApplicationOfAnotherPackage.class, UsesSeparateFactory.class);
  }

  private void assertLazyListenerStarts(Class<?> application, Class<?> listener) {
    try (ConfigurableApplicationContext context = startApplication(application, listener)) {
      assertThat(context.getBean(TillerListeners.class).getWorkers()).hasSize(1);
      assertThat(context.getBeanFactory().containsSingleton("createUnrelatedBean")).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        ReturnsFuture.class,
        RunsAsynchronously.class,
        InheritsIntoAsyncClass.class,
        HasAsyncAdvice.class,
        RetriesThroughFrozenProxy.class,
        HasUnknownParameter.class,
        HasUnresolvedQueue.class
      })
  void invalidListenerFailsTheStartAndIsNamed(Class<?> listener) {
    assertThatThrownBy(() -> startApplication(listener))
        .cause()
        .hasMessageContaining("handleInvalid");
  }

  private ConfigurableApplicationContext startApplication(Class<?> listener) {
    return startApplication(Application.class, listener);
  }

  private ConfigurableApplicationContext startApplication(Class<?> application, Class<?> listener) {
    return new SpringApplicationBuilder(application, listener)
        .bannerMode(Banner.Mode.OFF)
        .properties(
            Map.of(
                "tiller.bootstrap",
                broker.getBootstrap(),
                "tiller.send-timeout",
                "1m",
                "spring.main.lazy-initialization",
                true,
                "logging.level.root",
                "off",
                "queue",
                queue))
        .run();
  }

  private void sendMessage(ConfigurableApplicationContext context) {
    context.getBean(Producer.class).send(queue, "k", "größe".getBytes(UTF_8)).join();
  }

  private QueueStats getStats() {
    return broker.getClient().getAdminClient().getMessageAdmin().getQueueStats(queue).join();
  }

  private static boolean hasKeepAliveThread() {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().equals("tiller-listeners") && !thread.isDaemon());
  }
}
