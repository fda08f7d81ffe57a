package dev.tiller.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.junit.EmbeddedBroker;
import dev.tiller.junit.TillerExtension;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.boot.Banner;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Lazy;

/** Other beans may lead to a listener, or have one of its supertypes. */
@ExtendWith(TillerExtension.class)
class HiddenListenerTest {
  static class Orders implements IntSupplier, Consumer<String> {
    @Override
    @TillerListener("orders")
    public void accept(String order) {}

    @Override
    public int getAsInt() {
      return 0;
    }
  }

  static class HasViews {
    @Bean
    Orders createOrders() {
      return new Orders();
    }

    @Bean
    Object createProxy(Orders orders) {
      return new ProxyFactory(orders).getProxy();
    }

    @Bean
    @Lazy
    IntSupplier createAlias(Orders orders) {
      return orders;
    }
  }

  static class HasOnlySupertypes {
    private final Orders orders = new Orders();

    @Bean
    @Lazy
    IntSupplier createProxy() {
      return (IntSupplier) new ProxyFactory(orders).getProxy();
    }

    @Bean
    @Lazy
    Consumer<String> createOrders() {
      return orders;
    }

    @Bean
    @Lazy
    IntSupplier createUnconfiguredBean() {
      throw new IllegalStateException("this bean is not configured");
    }

    @Bean
    @Lazy
    Consumer<Long> createUnrelatedBean() {
      return value -> {};
    }
  }

  static class HasGenericListener {
    static class Listener<T> implements Supplier<T> {
      @TillerListener("orders")
      void ignoreOrder() {}

      @Override
      public T get() {
        throw new UnsupportedOperationException();
      }
    }

    @Bean
    @Lazy
    Supplier<String> createListener() {
      return new Listener<>();
    }
  }

  static class HasOnlyProxy {
    @Bean
    Object createProxy() {
      return new ProxyFactory(new Orders()).getProxy();
    }
  }

  static class HasFailingListener {
    @Bean
    @Lazy
    IntSupplier createOrders() {
      throw new IllegalStateException("no database");
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        HasViews.class,
        HasOnlySupertypes.class,
        HasGenericListener.class,
        HasOnlyProxy.class
      })
  void listenerGetsOneWorker(Class<?> configuration, EmbeddedBroker broker) {
    try (ConfigurableApplicationContext context = startApplication(configuration, broker)) {
      assertThat(context.getBean(TillerListeners.class).getWorkers()).hasSize(1);
      assertThat(context.getBeanFactory().containsSingleton("createUnrelatedBean")).isFalse();
    }
  }

  @Test
  void failureOfTheOnlyBeanThatMayBeAListenerEndsTheStart(EmbeddedBroker broker) {
    assertThatThrownBy(() -> startApplication(HasFailingListener.class, broker).close())
        .hasRootCauseMessage("no database");
  }

  private static ConfigurableApplicationContext startApplication(
      Class<?> configuration, EmbeddedBroker broker) {
    return new SpringApplicationBuilder(TillerListenerTest.Application.class, configuration)
        .bannerMode(Banner.Mode.OFF)
        .properties("tiller.bootstrap=" + broker.getBootstrap(), "logging.level.root=off")
        .run();
  }
}
