package dev.tiller.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.cli.SharedCluster;
import dev.tiller.client.Delivery;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.KeyInfo;
import dev.tiller.client.admin.MessageAdmin;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.localcluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What the console reports after interruptions and for similar keys. The page's fetch injects the
 * faults.
 */
@ExtendWith(SharedCluster.class)
class ConsoleReportTest {
  @AutoClose private static Browser browser;

  @AutoClose private final TillerClient client;
  private final String url;
  private final String queue = "console-" + UUID.randomUUID();

  ConsoleReportTest(LocalCluster cluster) {
    client = TillerClient.connect(cluster.getBootstrap());
    url = cluster.getBroker(0).getHttpUrl();
  }

  @BeforeAll
  static void startBrowser() {
    browser = new Browser();
  }

  @BeforeEach
  void openQueuePage() {
    client.getAdminClient().createQueue(queue, QueueOptions.DEFAULT.withMaxAttempts(1)).join();
    browser.openUrl(url + "/#page=queue&queue=" + queue);
    browser.reloadPage();
  }

  @Test
  void interruptedActionReportsALowerBound() {
    replaceGuardedPurgeResponses(
        "Response.json({code: 'OUTCOME_UNKNOWN', detail: '', message_count: 17}, {status: 503})");
    replaceResponses("/retry", "Promise.reject(new Error('reset'))");

    confirmAction("Purge");
    browser.waitForText("Messages purged: at least 17.");
    confirmAction("Retry all parked keys");
    browser.waitForText("count is unknown", "Keys retried: at least 0.");
  }

  @Test
  void timeoutWhileAReplyIsReadReportsALowerBound() {
    replaceGuardedPurgeResponses(
        "({ok: true, json: () => Promise.reject(new DOMException('', 'TimeoutError'))})");

    confirmAction("Purge");
    browser.waitForText("Messages purged: at least 0.");
  }

  /** The error may be a proxy's, or describe only the browser's second copy of the request. */
  @ParameterizedTest
  @ValueSource(strings = {"{code: 502}", "{code: 'UNAVAILABLE', detail: ''}"})
  void refusalReportsALowerBound(String body) {
    replaceGuardedPurgeResponses("Response.json(" + body + ", {status: 503})");

    confirmAction("Purge");
    browser.waitForText("Messages purged: at least 0.");
  }

  @Test
  void refusalBeforeAnyEffectSaysThatNothingChanged() {
    client
        .getAdminClient()
        .putQueue(queue, QueueOptions.DEFAULT.withDeletionProtection(true))
        .join();
    replaceResponses(
        "/retry", "Response.json({code: 'PERMISSION_DENIED', detail: ''}, {status: 403})");
    replaceResponses("/redrive", "Promise.reject(new Error('reset'))");

    confirmAction("Purge");
    browser.waitForText("Nothing changed. Messages purged: 0.", "CONFLICT");
    confirmAction("Retry all parked keys");
    browser.waitForText("Nothing changed. Keys retried: 0.");
    confirmAction("Redrive dead letters");
    browser.waitForText("Nothing changed. Messages moved: 0.");
  }

  @Test
  void reloadReportsTheActionThatItInterrupted() {
    replaceResponses("/purge", "new Promise(() => {})");
    confirmAction("Purge");
    browser.waitForText("Running");

    browser.reloadPage();

    browser.waitForText("\"Purge\" was interrupted by a reload");
  }

  @Test
  void resultOfAnActionEndsWithItsUsersSession() {
    confirmAction("Purge");
    browser.waitForText("Messages purged: 0.");

    browser.runScript("document.getElementById('sign-out').click()");

    browser.waitForAbsence("Messages purged");
  }

  @Test
  void focusFollowsItsKeyAndEndsWithIt() {
    List.of("a", "b", "c").forEach(key -> parkMessage(key, ""));
    MessageAdmin admin = client.getAdminClient().getMessageAdmin();
    List<KeyInfo> keys = admin.listKeys(queue, true, 3).join();
    browser.waitForPattern("(?s)(Discard.*){3}");
    browser.runScript("document.querySelectorAll('tbody button.error')[1].focus()");
    String script = "return document.activeElement.closest('tr')?.cells[0].textContent";

    admin.discardHead(keys.get(0).headReference()).join();
    await().until(() -> browser.countElements("tbody button.error") == 2);
    assertThat(browser.runScript(script)).isEqualTo(keys.get(1).key());

    admin.discardHead(keys.get(1).headReference()).join();
    await().until(() -> browser.countElements("tbody button.error") == 1);
    assertThat(browser.runScript(script)).isNull();
  }

  @ParameterizedTest
  @MethodSource("listKeysAndTexts")
  void displayedKeyCanBeLookedUp(String key, String text) {
    parkMessage(key, "its body");

    browser.typeText("Key", text + "\n");

    browser.waitForText("All keys", "Parked", "its body");
  }

  static Stream<Arguments> listKeysAndTexts() {
    return Stream.of(
        Arguments.of("order\t1", "order\\t1"),
        Arguments.of("a\\n\n" + Character.toString(0xe0041) + " ", "a\\\\n\\n\\u{e0041}\\x20"),
        Arguments.of("C:\\temp", "C:\\temp"));
  }

  @Test
  void parkedMessageWithoutAKeyShowsItsBody() {
    parkMessage(null, "another body");
    String messageId = parkMessage(null, "selected body");

    browser.clickElement("(unkeyed) " + messageId);

    browser.waitForText("selected body");
    assertThat(browser.readText()).doesNotContain("another body");
  }

  @Test
  void messageIsFoundByItsIdAndItsDiscardIsNoError() {
    String body = "{\"path\": \"C:\\\\temp\"}";
    String messageId = parkMessage(null, body);

    browser.typeText("Key", messageId + "\n");
    browser.waitForText("All messages", body);
    confirmAction("Discard");

    browser.waitForText("is no longer parked or failing");
    assertThat(browser.readText()).doesNotContain("NOT_FOUND");
  }

  @Test
  void pageOfAMessageStartsAtItsTop() {
    String messageId = parkMessage(null, "");
    browser.waitForText("Discard");
    browser.runScript("document.body.style.minHeight = '5000px'; scrollTo(0, 200)");

    browser.clickElement("(unkeyed) " + messageId);

    browser.waitForText("All messages");
    assertThat(browser.runScript("return scrollY")).isEqualTo(0L);
  }

  @Test
  void settingIsNotRounded() {
    client
        .getAdminClient()
        .putQueue(queue, QueueOptions.DEFAULT.withMessageTtl(Duration.ofHours(25)))
        .join();

    browser.waitForPattern("1.d 1.h");
  }

  @Test
  void repairButtonsDoNotCoverTheError() {
    parkMessage("k".repeat(40), "");
    browser.waitForText("Discard");
    try {
      browser.setViewportWidth(800);
      assertThat(
              browser.runScript(
                  """
                  const [actions, error] = ['Actions', 'Last error'].map((heading) =>
                    document.querySelector(`td[data-heading='${heading}']`).getBoundingClientRect());
                  return actions.left < error.right - 1 && error.left < actions.right - 1"""))
          .isEqualTo(false);
    } finally {
      browser.restoreViewport();
    }
  }

  @Test
  void repairButtonsAreVisibleAtEveryWidth() {
    parkMessage("k".repeat(40), "");
    browser.waitForText("Discard");
    try {
      for (int widthPx : List.of(390, 701, 850, 1000)) {
        browser.setViewportWidth(widthPx);
        assertThat(
                browser.runScript(
                    """
                    return [...document.querySelectorAll('tbody button')].map((button) => {
                      const { right, top, height } = button.getBoundingClientRect();
                      return document.elementFromPoint(right - 2, top + height / 2) === button;
                    })"""))
            .as("at %d px", widthPx)
            .isEqualTo(List.of(true, true));
      }
    } finally {
      browser.restoreViewport();
    }
  }

  @Test
  void continuedPurgePassesItsCursor() {
    browser.runScript("window.cursors = []");
    replaceResponses(
        "/purge",
        """
        (cursors.push(new URL(url, location).searchParams.get('after')), Response.json(
          {message_count: 5, complete: cursors.length === 3, next_after: 'c' + cursors.length}))""");

    confirmAction("Purge");
    browser.waitForText("Messages purged: 15.");
    browser.runScript("document.body.dataset.cursors = cursors");
    assertThat(browser.countElements("body[data-cursors=',c1,c2']")).isEqualTo(1);
  }

  /** Timers stop during a suspension, so only the wall clock shows its hour. */
  @Test
  void purgeEndsAfterASuspensionOfItsMachine() {
    browser.runScript(
        """
        const getTime = Date.now;
        window.requestCount = 0;
        Date.now = () => getTime() + Math.min(requestCount, 1) * 3_600_000;
        """);
    replaceGuardedPurgeResponses("Response.json({message_count: 5, complete: ++requestCount > 1})");

    confirmAction("Purge");
    browser.waitForText("Messages purged: at least 0.");
  }

  /** Chromium resends a request whose reused connection closes before the response. */
  @Test
  void resentRequestReportsALowerBound() {
    client.openProducer().send(queue, "k", new byte[0]).join();
    ReceiveOptions options =
        ReceiveOptions.DEFAULT
            .withWaitTime(Duration.ofMinutes(1))
            .withLeaseDuration(Duration.ofMillis(100));
    client.getLowLevelClient().receive(queue, options).join();
    browser.waitForText("lease expired");
    browser.runScript(
        """
        const sendRequest = fetch;
        window.fetch = async (url, options) => {
          const response = await sendRequest(url, options);
          const reply = await response.clone().json();
          return reply.key_count || reply.message_count ? sendRequest(url, options) : response;
        };
        """);

    confirmAction("Retry all parked keys");
    browser.waitForText("Keys retried: at least 0.");
    confirmAction("Purge");
    browser.waitForText("Messages purged: at least 0.");
  }

  @Test
  void redriveShowsItsResultAfterTheOperatorHasLeftThePage() {
    browser.runScript("window.resumed = new Promise((resolve) => (window.resume = resolve))");
    replaceResponses(
        "/redrive", "resumed.then(() => Response.json({message_count: 5, skipped_count: 7}))");
    confirmAction("Redrive dead letters");
    browser.waitForText("Running");

    browser.runScript("location.hash = 'page=cluster'");
    browser.waitForText("Brokers up");
    browser.goBack();
    browser.waitForText("Running");
    assertThat(browser.countElements("section[aria-label=Actions] button:disabled")).isEqualTo(3);
    browser.runScript("resume()");
    browser.waitForText("Messages moved: 5.", "Messages skipped: 7.");
  }

  @Test
  void whiteSpaceOfKeysAndHeadersIsVisible() {
    for (String key : List.of("a b", "a b ", "a  b", "a\nb")) {
      client
          .openProducer()
          .send(Message.of(queue, key, new byte[0]).withHeader("h", "1\ni: 2"))
          .join();
    }
    browser.runScript("document.querySelector('input[type=checkbox]').click()");
    browser.waitForText("a b\\x20", "a\\x20\\x20b");

    browser.clickElement("a\\nb");
    browser.waitForText("All keys", "h: 1\\ni: 2");
    browser.clickElement("Look up");
    assertThat(browser.countElements("a[href$='key=a%0Ab']")).isEqualTo(1);
  }

  @Test
  void invisibleCharactersOfKeysAreEscaped() {
    for (int codePoint : List.of(0xfe0f, 0x3164, 0x34f, 0x2800, 0xfffc)) {
      client.openProducer().send(queue, "a" + Character.toString(codePoint), new byte[0]).join();
    }
    browser.runScript("document.querySelector('input[type=checkbox]').click()");

    browser.waitForText("a\\u{fe0f}", "a\\u{3164}", "a\\u{34f}", "a\\u{2800}", "a\\u{fffc}");
  }

  @Test
  void clusterPageNamesAMissingRightAndKeepsTheLastLatency() {
    replaceResponses(
        "/cluster?", "Response.json({code: 'PERMISSION_DENIED', detail: ''}, {status: 403})");
    browser.runScript("window.readingCount = 0");
    replaceResponses(
        "/metrics",
        """
        Response.json({brokers: [{broker_id: 1, values: {
          'tiller.messages.committed': ++readingCount,
          'tiller.messages.stored': readingCount < 3 ? 0 : 1e12 * readingCount,
          'tiller.commit.latency': Math.min(readingCount, 2),
          'tiller.commit.latency.le.8': Math.min(readingCount, 2)}}]})""");
    browser.runScript("location.hash = 'page=cluster'");

    browser.waitForText("read right on the whole cluster");
    browser.waitForPattern("(?s)Stored\\s*[1-9].*p50\\s*4");
  }

  @Test
  void clusterPageKeepsTheLastLatencyBetweenBursts() {
    browser.runScript("window.readingCount = 0");
    replaceResponses(
        "/metrics",
        """
        Response.json({brokers: [{broker_id: 1, values: {
          'tiller.messages.committed': Math.floor(++readingCount / 2),
          'tiller.messages.stored': readingCount < 3 ? 0 : 1e12 * readingCount,
          'tiller.commit.latency': Math.min(readingCount, 2),
          'tiller.commit.latency.le.8': Math.min(readingCount, 2)}}]})""");
    browser.runScript("location.hash = 'page=cluster'");

    browser.waitForPattern("(?s)Stored\\s*[1-9].*p50\\s*4");
  }

  @Test
  void clusterPageNamesADegradedBrokerAndABlockedShard() {
    browser.runScript("window.shards = []");
    replaceResponses(
        "/cluster?",
        """
        original(url, options).then((response) => response.json()).then((cluster) => Response.json({
          ...cluster, shards, brokers: [{...cluster.brokers[0], up: true, fault: 'its disk is full'}]}))""");
    browser.runScript("location.hash = 'page=cluster'");
    browser.waitForText("Broker degraded", "its disk is full");

    browser.runScript(
        "shards.push({shard_id: 4, health: 'BLOCKED', replica_ids: [1], reason: 'cannot commit'})");
    browser.waitForPattern("(?s)Status\\W*Blocked.*cannot commit");
  }

  @Test
  void clusterPageNamesSilentBrokersWithoutTheController() {
    replaceResponses(
        "/cluster?", "Response.json({code: 'UNAVAILABLE', detail: ''}, {status: 503})");
    replaceResponses(
        "/metrics",
        "Response.json({brokers: [], missing_brokers: [{broker_id: 2, address: 'b:7400'}]})");
    browser.runScript("location.hash = 'page=cluster'");

    browser.waitForText("Unknown", "No metrics from broker 2 (b:7400)");
  }

  private static void replaceResponses(String urlPart, String expression) {
    browser.runScript(
        """
        const original = window.fetch;
        window.fetch = async (url, options) => url.includes('%s') ? %s : original(url, options);"""
            .formatted(urlPart, expression));
  }

  /** The request with the empty ticket, which can have no effect, reaches the broker. */
  private static void replaceGuardedPurgeResponses(String expression) {
    replaceResponses("/purge", "url.endsWith('ticket=') ? original(url, options) : " + expression);
  }

  private String parkMessage(@Nullable String key, String body) {
    client.openProducer().send(queue, key, body.getBytes(UTF_8)).join();
    Delivery delivery =
        client
            .getLowLevelClient()
            .receive(queue, ReceiveOptions.DEFAULT.withWaitTime(Duration.ofMinutes(1)))
            .join()
            .get(0);
    client.getLowLevelClient().nack(delivery.lease(), null, "no truck ".repeat(20)).join();
    return delivery.messageId();
  }

  private static void confirmAction(String label) {
    browser.clickElement(label);
    browser.getDialog().accept();
  }
}
