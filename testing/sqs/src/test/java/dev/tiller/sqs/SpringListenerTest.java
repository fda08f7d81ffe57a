package dev.tiller.sqs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.awspring.cloud.sqs.annotation.SqsListener;
import io.awspring.cloud.sqs.listener.Visibility;
import io.awspring.cloud.sqs.operations.SqsTemplate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.springframework.boot.Banner;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.messaging.handler.annotation.Header;
import software.amazon.awssdk.services.sqs.SqsClient;

class SpringListenerTest {
  record Order(int number) {}

  /** Spring creates both queues. */
  @EnableAutoConfiguration
  static class Application {
    final List<String> orders = new CopyOnWriteArrayList<>();
    final List<String> events = new CopyOnWriteArrayList<>();

    @SqsListener(value = "spring-orders", pollTimeoutSeconds = "1")
    void onOrder(Order order, @Header("city") String city) {
      orders.add(order.number() + " " + city);
    }

    @SqsListener(value = "spring-events.fifo", pollTimeoutSeconds = "1")
    void onEvent(String event, Visibility visibility) {
      events.add(event);
      if (events.size() == 2) {
        visibility.changeTo(1);
        throw new IllegalStateException("the first attempt of the second event fails");
      }
    }
  }

  @Test
  void listenersNeedOnlyAnEndpointAndCredentials() {
    try (ConfigurableApplicationContext context = startApplication();
        SqsClient sqs = TestBrokers.configureSdk(TestBrokers.getSharedEndpoint()).build()) {
      SqsTemplate template = context.getBean(SqsTemplate.class);
      Application application = context.getBean(Application.class);
      for (int index = 0; index < 4; index++) {
        int number = index;
        template.send(
            to -> to.queue("spring-orders").payload(new Order(number)).header("city", "Ulm"));
        template.send(
            to -> to.queue("spring-events.fifo").payload("e" + number).messageGroupId("g"));
      }

      for (String name : List.of("spring-orders", "spring-events.fifo")) {
        TestQueue queue =
            new TestQueue(sqs, name, sqs.getQueueUrl(get -> get.queueName(name)).queueUrl());
        await().atMost(Duration.ofSeconds(60)).until(queue::getCounts, List.of(0, 0, 0)::equals);
      }
      assertThat(application.orders)
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, 4).mapToObj(number -> number + " Ulm").toList());
      assertThat(application.events).containsExactly("e0", "e1", "e1", "e2", "e3");
    }
  }

  private static ConfigurableApplicationContext startApplication() {
    // Spring would otherwise replace the logging of the tests that run beside this one.
    System.setProperty("org.springframework.boot.logging.LoggingSystem", "none");
    return new SpringApplicationBuilder(Application.class)
        .bannerMode(Banner.Mode.OFF)
        .properties(
            Map.of(
                "spring.cloud.aws.endpoint",
                TestBrokers.getSharedEndpoint(),
                "spring.cloud.aws.region.static",
                TestBrokers.REGION.id(),
                "spring.cloud.aws.credentials.access-key",
                "unused",
                "spring.cloud.aws.credentials.secret-key",
                "unused"))
        .run();
  }
}
