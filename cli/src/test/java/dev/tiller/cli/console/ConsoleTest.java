package dev.tiller.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.security.SecuredCluster;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.verifier.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Uses the console in a real browser, and saves screenshots in {@code target/screenshots}. */
@ExtendWith({SharedCluster.class, SecuredCluster.Resolver.class})
class ConsoleTest {
  private static final String MARKUP = "<b>bold</b><img alt=x>";

  @AutoClose private static Browser browser;
  @AutoClose private final TillerClient client;
  private final LocalCluster cluster;

  ConsoleTest(LocalCluster cluster) {
    this.cluster = cluster;
    client = TillerClient.connect(cluster.getBootstrap());
  }

  @BeforeAll
  static void startBrowser() {
    browser = new Browser();
  }

  @AfterEach
  void checkBrowserLog() {
    assertThat(browser.readErrors()).isEmpty();
  }

  @Test
  void chartsTrafficAndReportsBrokerThatIsDown() throws IOException {
    client.getAdminClient().createQueue("console-traffic", QueueOptions.DEFAULT).join();
    client.openProducer().send("console-traffic", "key", new byte[1]).join();
    try (Worker unused =
        client
            .newWorker("console-traffic")
            .start(
                (message, transaction) ->
                    transaction.send(
                        Message.of(message.queue(), message.key(), message.body())
                            .withDelay(Duration.ofMillis(10))))) {
      openPage("page=cluster");
      browser.waitForText("3 of 3", cluster.getBroker(2).getAddress());
      browser.waitForPattern("(?s)Committed\\s*[1-9].*p99\\s*[0-9]");
    }
    browser.selectText("section[aria-label=Health] h2");
    cluster.getBroker(2).getProcess().pause();
    browser.waitForText("2 of 3", "Down for", "Under replicated");
    assertThat(browser.readSelection()).isEqualTo("Health");
    browser.saveScreenshot("cluster");

    cluster.getBroker(1).getProcess().pause();
    browser.waitForText("Unknown");
    assertThat(browser.readText()).doesNotContain("2 of 3", "Under replicated");
  }

  @Test
  void showsNoHealthWhileItsOwnBrokerIsPaused() {
    openPage("page=queues");
    browser.clickElement("Cluster");
    browser.waitForText("Healthy", "3 of 3");

    cluster.getBroker(0).getProcess().pause();
    browser.waitForText("Unknown", "No answer");
    assertThat(browser.readText()).doesNotContain("Healthy", "3 of 3");

    cluster.getBroker(0).getProcess().resume();
    browser.waitForText("Brokers up");
  }

  @Test
  void searchesAndPagesQueues() throws IOException {
    IntStream.range(10, 35)
        .mapToObj(
            index ->
                client.getAdminClient().createQueue("console-port-" + index, QueueOptions.DEFAULT))
        .toList()
        .forEach(CompletableFuture::join);
    openPage("page=queues");
    browser.typeText("Search queues", "SOLE-PORT");
    browser.waitForText("Matches: 25", "console-port-29");
    assertThat(browser.countElements("tbody tr")).isEqualTo(20);
    browser.saveScreenshot("queues");
    browser.clickElement("Next");
    browser.clickElement("console-port-34");
    browser.waitForText("No key is parked or failing.");
  }

  @Test
  void explainsStuckKeyAndRepairsItAfterConfirmation() throws IOException {
    String queue = "console-dispatch";
    MessageAdmin admin = client.getAdminClient().getMessageAdmin();
    client
        .getAdminClient()
        .createQueue(
            queue, QueueOptions.DEFAULT.withMaxAttempts(1).withLeaseDuration(Duration.ofMinutes(5)))
        .join();
    client
        .openProducer()
        .send(
            Message.of(queue, MARKUP, ("body " + MARKUP).getBytes(UTF_8))
                .withHeader("trace", MARKUP))
        .join();
    client.getLowLevelClient().nack(receiveLease(queue), null, "no truck for " + MARKUP).join();

    openPage("page=queue&queue=" + queue);
    browser.clickElement(MARKUP);
    browser.waitForText("All keys");
    browser.clickElement("Peek");
    browser.waitForText(
        "used all attempts", "no truck for " + MARKUP, "body " + MARKUP, "trace: " + MARKUP);
    assertThat(browser.countElements("main b, main img")).isZero();
    browser.saveScreenshot("queue");

    browser.clickElement("Discard");
    browser.getDialog().dismiss();
    browser.clickElement("Retry");
    browser.getDialog().accept();
    String lease = receiveLease(queue);
    browser.waitForText("Worker " + admin.describeKey(queue, MARKUP).join().holderWorkerId());

    client.getLowLevelClient().nack(lease, null, "failed again").join();
    browser.clickElement("Discard");
    browser.getDialog().accept();
    browser.waitForText("It has no messages.");
    assertThat(admin.getQueueStats(queue).join().ready()).isZero();
  }

  @Test
  void asksForTokenOnSecuredCluster(SecuredCluster secured) throws IOException {
    browser.openUrl(secured.cluster().getBroker(0).getHttpUrl().replace("http:", "https:"));
    browser.typeText("Access token", "wrong\n");
    browser.waitForText("unknown or revoked");
    browser.saveScreenshot("sign-in");
    browser.typeText("Access token", secured.files().readRootToken() + "\n");
    browser.waitForText("3 of 3");
    browser.clickElement("Sign out");
    browser.waitForText("requires an access token");
  }

  private String receiveLease(String queue) {
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(Duration.ofSeconds(20));
    return client.getLowLevelClient().receive(queue, options).join().get(0).lease();
  }

  private void openPage(String fragment) {
    browser.openUrl(cluster.getBroker(0).getHttpUrl() + "/#" + fragment);
  }
}
