package dev.tiller.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.core.joran.spi.JoranException;
import dev.tiller.cli.Tiller;
import org.junit.jupiter.api.Test;

class LogConfigurationTest {
  @Test
  void debugLevelDoesNotLogS3Requests() throws JoranException {
    LoggerContext context = new LoggerContext();
    context.putProperty("TILLER_LOG_LEVEL", "DEBUG");
    JoranConfigurator configurator = new JoranConfigurator();
    configurator.setContext(context);

    configurator.doConfigure(Tiller.class.getResource("/logback.xml"));

    assertThat(context.getLogger("dev.tiller").isDebugEnabled()).isTrue();
    assertThat(context.getLogger("software.amazon.awssdk.http.auth").isDebugEnabled()).isFalse();
    assertThat(context.getLogger("org.apache.hc.client5.http.wire").isDebugEnabled()).isFalse();
  }
}
