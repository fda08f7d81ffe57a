package dev.tiller.spring;

import dev.tiller.client.ClientBuilder;
import dev.tiller.client.Interceptor;
import dev.tiller.client.Producer;
import dev.tiller.client.TillerClient;
import dev.tiller.client.tracing.OpenTelemetryInterceptor;
import io.opentelemetry.api.OpenTelemetry;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** Provides a client and an anonymous producer, and runs the {@link TillerListener} methods. */
@AutoConfiguration
@EnableConfigurationProperties(TillerProperties.class)
public class TillerAutoConfiguration {
  /** Traces through the application's {@code OpenTelemetry} bean, if it has one. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(OpenTelemetry.class)
  static class Tracing {
    @Bean
    @ConditionalOnMissingBean
    Interceptor tillerInterceptor(ObjectProvider<OpenTelemetry> provider) {
      OpenTelemetry openTelemetry = provider.getIfAvailable();
      return openTelemetry == null ? Interceptor.NONE : new OpenTelemetryInterceptor(openTelemetry);
    }
  }

  @Bean
  @ConditionalOnMissingBean
  TillerClient tillerClient(TillerProperties properties, ObjectProvider<Interceptor> interceptor) {
    ClientBuilder builder = TillerClient.builder(properties.bootstrap()).token(properties.token());
    if (properties.tls()) {
      builder.enableTls();
    }
    if (properties.tlsCa() != null) {
      builder.tlsCaFile(properties.tlsCa().toPath());
    }
    if (properties.requestTimeout() != null) {
      builder.requestTimeout(properties.requestTimeout());
    }
    if (properties.sendTimeout() != null) {
      builder.sendTimeout(properties.sendTimeout());
    }
    interceptor.ifAvailable(builder::interceptor);
    return builder.build();
  }

  @Bean
  @ConditionalOnMissingBean
  Producer tillerProducer(TillerClient client) {
    return client.openProducer();
  }

  @Bean
  static RetryRollbackPostProcessor tillerRetryRollbackPostProcessor() {
    return new RetryRollbackPostProcessor();
  }

  @Bean
  TillerListeners tillerListeners(
      ConfigurableListableBeanFactory beans, TillerClient client, TillerProperties properties) {
    return new TillerListeners(beans, client, properties.closeTimeout());
  }
}
