package dev.tiller.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.http.HttpCaller;
import dev.tiller.cli.security.SecuredCluster;
import dev.tiller.cli.security.UsesSecuredCluster;
import dev.tiller.client.Message;
import dev.tiller.client.Producer;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.QueueStats;
import dev.tiller.client.admin.TopicAdmin;
import dev.tiller.localcluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Uses the console in a real browser, and saves screenshots in {@code target/screenshots}. */
@ExtendWith(SharedCluster.class)
@UsesSecuredCluster
class ConsoleTest {
  private static final String MARKUP = "<b>bold</b><img alt=x>";
  private static final QueueOptions SINGLE_ATTEMPT =
      QueueOptions.DEFAULT.withMaxAttempts(1).withLeaseDuration(Duration.ofMinutes(5));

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
  void showsTopicsAndTheirSubscriptions() throws IOException {
    client.getAdminClient().createQueue("console-customs", QueueOptions.DEFAULT).join();
    TopicAdmin topics = client.getAdminClient().getTopicAdmin();
    topics.putTopic("console-events").join();
    topics.putSubscription("console-events", "console-customs", Map.of("type", MARKUP)).join();

    openPage("page=topics");
    browser.clickElement("console-events");
    browser.waitForText("console-customs", "type=" + MARKUP);
    browser.saveScreenshot("topic");
    browser.clickElement("console-customs");
    browser.waitForText("Idempotency window");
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
    browser.clickElement("Next queues");
    browser.clickElement("console-port-34");
    browser.waitForText("No key is parked or failing.");

    browser.goBack();
    browser.waitForText("Page 2", "console-port-34", "Matches: 25");
    browser.reloadPage();
    browser.waitForText("Page 2", "console-port-34", "Matches: 25");
    browser.clickElement("Previous queues");
    browser.waitForText("Page 1", "console-port-10");

    sendMessages("console-port-12", 1, "");
    sendMessages("console-port-33", 2, "");
    browser.clickElement("With ready messages, deepest first");
    browser.waitForPattern("(?s)console-port-33 2 .*console-port-12 1 ");
    assertThat(browser.countElements("tbody tr")).isEqualTo(2);
    browser.clickElement("With parked keys, most first");
    browser.waitForText("No queue matches.");
  }

  @Test
  void findsParkedKeysFromTheFrontPageAndRetriesAllAfterConfirmation() {
    String queue = "console-parked";
    client.getAdminClient().createQueue(queue, SINGLE_ATTEMPT).join();
    failMessages(queue, 55);

    openPage("page=cluster");
    browser.waitForPattern(
        "(?s)Parked keys.*console-parked 55 55.*Deepest queues.*Oldest messages");
    browser.clickElement(queue);
    browser.clickElement("Next keys");
    browser.waitForText("Page 2");
    assertThat(browser.countElements("section[aria-label=Keys] tbody tr")).isEqualTo(5);

    browser.clickElement("Retry all parked keys");
    browser.getDialog().dismiss();
    assertThat(readStats(queue).parkedKeys()).isEqualTo(55);
    browser.clickElement("Retry all parked keys");
    browser.getDialog().accept();
    browser.waitForText("Keys retried: 55.");
    assertThat(readStats(queue).parkedKeys()).isZero();
  }

  @Test
  void redrivesAndPurgesAfterConfirmation() {
    String queue = "console-billing";
    client.getAdminClient().createQueue("console-dead", QueueOptions.DEFAULT).join();
    client
        .getAdminClient()
        .createQueue(queue, SINGLE_ATTEMPT.withDeadLetterQueue("console-dead"))
        .join();
    failMessages(queue, 3);

    await().until(() -> readStats("console-dead").ready() == 3);
    openPage("page=queues&search=console-&sort=dead_letters");
    browser.waitForText("console-dead 3");
    assertThat(browser.countElements("tbody tr")).isEqualTo(1);
    browser.clickElement("console-dead");
    browser.waitForPattern("Ready\\s+3");
    browser.clickElement("Redrive dead letters");
    browser.getDialog().dismiss();
    browser.clickElement("Purge");
    browser.getDialog().dismiss();
    browser.clickElement("Redrive dead letters");
    assertThat(browser.getDialog().getText()).contains("console-dead", "It has 3.");
    browser.getDialog().accept();
    browser.waitForText("Messages moved: 3.");
    browser.goBack();
    browser.waitForText("No queue matches.");

    openPage("page=queue&queue=" + queue);
    browser.waitForPattern("(?s)^console-billing.*Ready\\s+3");
    browser.clickElement("Purge");
    browser.getDialog().accept();
    browser.waitForText("Messages purged: 3.");
    assertThat(readStats(queue).ready()).isZero();
  }

  @Test
  void pagesPastTruncatedMessagesAndShowsWholeBody() {
    String queue = "console-large";
    client.getAdminClient().createQueue(queue, QueueOptions.DEFAULT).join();
    sendMessages(queue, 16, "x".repeat(400_000) + "end-of-body");
    String rows = "section[aria-label=Messages] tbody tr";

    openPage("page=queue&queue=" + queue);
    browser.clickElement("Peek");
    browser.waitForText("Page 1, which ends early because of its size");
    int firstPageCount = browser.countElements(rows);
    browser.clickElement("Next messages");
    browser.waitForText("Page 2");
    assertThat(firstPageCount + browser.countElements(rows)).isEqualTo(16);
    browser.clickElement("Show the whole body");
    browser.waitForText("end-of-body");
  }

  @Test
  void showsDotKeyAndControlBytesAtThePhonesWidth() throws IOException {
    String queue = "console-phone";
    client.getAdminClient().createQueue(queue, SINGLE_ATTEMPT).join();
    Producer producer = client.openProducer();
    producer.send(queue, "..", "a\0b\033[2J\\".getBytes(UTF_8)).join();
    producer.send(queue, "..", new byte[] {'c', (byte) 0xff}).join();
    client.getLowLevelClient().nack(receiveLease(queue), null, "no truck\007 ".repeat(20)).join();

    browser.setViewportWidth(390);
    try {
      openPage("page=queue&queue=" + queue);
      browser.clickElement("..");
      browser.waitForText("used all attempts", "no truck\\x07", "a\\x00b\\x1b[2J\\\\", "c\\xff");
      assertThat(browser.measureWidths("table.data, pre:not(:empty)"))
          .isNotEmpty()
          .allSatisfy(width -> assertThat(width).isBetween(300, 390));
      browser.saveScreenshot("phone");
    } finally {
      browser.restoreViewport();
      client.getAdminClient().deleteQueue(queue).join();
    }
  }

  @Test
  void countsHttpWorkerBetweenItsReceives() {
    String queue = "console-http";
    client.getAdminClient().createQueue(queue, SINGLE_ATTEMPT).join();
    sendMessages(queue, 2, "");
    HttpCaller.forBroker(cluster.getBroker(0))
        .post("/v1/queues/" + queue + "/receive", "{'wait_ms':20000}")
        .expectSuccess();

    openPage("page=queue&queue=" + queue);

    browser.waitForPattern("(?s)Workers\\s+1\\s.*127.0.0.1 \\S+ Polling 1");
  }

  @Test
  void explainsStuckKeyAndRepairsItAfterConfirmation() throws IOException {
    String queue = "console-dispatch";
    MessageAdmin admin = client.getAdminClient().getMessageAdmin();
    client.getAdminClient().createQueue(queue, SINGLE_ATTEMPT).join();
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
    browser.waitForAbsence("body " + MARKUP);
    assertThat(admin.getQueueStats(queue).join().ready()).isZero();
  }

  @Test
  void asksForTokenOnSecuredCluster(SecuredCluster secured) throws IOException {
    browser.openUrl(secured.cluster().getBroker(0).getHttpUrl().replace("http:", "https:"));
    browser.typeText("Access token", "wrong\n");
    browser.waitForText("unknown or revoked");
    browser.saveScreenshot("sign-in");
    browser.typeText("Access token", "wrong\u2026\n");
    browser.waitForText("only ASCII characters");
    browser.typeText("Access token", "\u201c" + secured.files().readRootToken() + "\u201d\n");
    browser.waitForText("3 of 3");
    browser.clickElement("Sign out");
    browser.waitForText("requires an access token");
  }

  private void sendMessages(String queue, int count, String body) {
    Producer producer = client.openProducer();
    IntStream.range(0, count)
        .mapToObj(index -> producer.send(queue, "key-" + index, body.getBytes(UTF_8)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void failMessages(String queue, int count) {
    sendMessages(queue, count, "");
    for (int index = 0; index < count; index++) {
      client.getLowLevelClient().nack(receiveLease(queue), null, "failed").join();
    }
  }

  private QueueStats readStats(String queue) {
    return client.getAdminClient().getMessageAdmin().getQueueStats(queue).join();
  }

  private String receiveLease(String queue) {
    ReceiveOptions options = ReceiveOptions.DEFAULT.withWaitTime(Duration.ofSeconds(20));
    return client.getLowLevelClient().receive(queue, options).join().get(0).lease();
  }

  private void openPage(String fragment) {
    browser.openUrl(cluster.getBroker(0).getHttpUrl() + "/#" + fragment);
  }
}
