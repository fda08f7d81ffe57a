package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.SharedCluster;
import dev.tiller.cli.Tiller;
import dev.tiller.cli.http.HttpCaller.Reply;
import dev.tiller.protocol.Limits;
import io.vertx.core.Future;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpRefusalTest extends HttpFixture {
  @Test
  void requestForAnotherClusterHasNoEffect() {
    String header = "Tiller-Cluster-Id";
    String clusterId = http.get(queuePath).headers().get(header);
    assertThat(clusterId)
        .isEqualTo(http.get("/v1/cluster").expectSuccess().get("cluster_id").asText());

    Reply refusal = http.withHeader(header, "other").put(queuePath, "{'max_attempts':77}");

    refusal.expectProblem(503, "UNAVAILABLE");
    assertThat(refusal.headers().get(header)).isEqualTo(clusterId);
    assertThat(
            http.withHeader(header, clusterId)
                .get(queuePath)
                .expectSuccess()
                .get("max_attempts")
                .asInt())
        .isNotEqualTo(77);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'wait_ms':                       | invalid JSON
      []                                | must be a JSON object
      {} {}                             | text after
      {'wait':1}                        | unknown field "wait"
      {'wait_ms':'1'}                   | "wait_ms" must be an integer
      {'wait_ms':'1w'}                  | "wait_ms": "1w" must be
      {'wait_ms':1,'wait_ms':2}         | wait_ms
      {'wait_ms':-1}                    | wait_ms is -1
      {'wait_ms':9223372036854775807}   | wait_ms is
      {'lease_ms':99}                   | 99
      {'max_messages':0}                | from 1 to
      {'max_messages':1000000000000}    | out of range
      """)
  void namesTheCauseOfInvalidBody(String body, String expectedDetail) {
    assertThat(http.post(queuePath + "/receive", body).expectProblem(400, "INVALID_REQUEST"))
        .contains(expectedDetail);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'key':'k'",
        "'body':'a','body_base64':'YQ=='",
        "'body_base64':'!'",
        "'body':'\\ud800'",
        "'key':'\\ud800','body':''",
        "'key':'','body':''",
        "'body':'','delay_ms':-1"
      })
  void invalidMessageConsumesNoSequence(String fields) {
    postSend(epoch, 1, fields).expectProblem(400, "INVALID_REQUEST");
    assertThat(postSend(epoch, 1, "'body':''").expectSuccess().findValuesAsText("duplicate"))
        .containsExactly("false");
  }

  @Test
  void acceptsByteOrderMarkAndFormContentType() {
    Reply reply =
        http.withHeader("Content-Type", "application/x-www-form-urlencoded")
            .sendGuarded("PUT", queuePath, "\uFEFF{'max_attempts':\r\n7}\r\n");
    assertThat(reply.expectSuccess().get("max_attempts").asInt()).isEqualTo(7);
  }

  @Test
  void refusesUnknownQueryParameter() {
    http.get("/v1/queues?parked=true").expectProblem(400, "INVALID_REQUEST");
    http.post(queuePath + "/redrive?max_messages=1", "").expectProblem(400, "INVALID_REQUEST");
    http.post(queuePath + "/receive?wait_ms=1", "{}").expectProblem(400, "INVALID_REQUEST");
    http.get("/v1/queues?prefix=a&search=a&after=a&Limit=1").expectSuccess();
    http.get("/v1/cluster?all_shards=true").expectSuccess();
  }

  @Test
  void answersInvalidUrlWithProblem() {
    http.get("/v2").expectProblem(404, "NOT_FOUND");
    http.get(queuePath + "/receive").expectProblem(405, "INVALID_REQUEST");
    http.put("/v1/queues/a%20b", "").expectProblem(400, "INVALID_REQUEST");
    http.post("/v1/leases/malformed/commit", "").expectProblem(400, "INVALID_REQUEST");
    for (String suffix : List.of("/%zz", "?limit=many", "?search=%zz", "/" + "a".repeat(9000))) {
      http.get("/v1/queues" + suffix).expectProblem(400, "INVALID_REQUEST");
    }
  }

  @Test
  void refusalOfAnOversizedRequestNamesItsSize() {
    int bodyBytes = Limits.MAX_REQUEST_FRAME_BYTES + 123_456;

    assertThat(http.put(queuePath, " ".repeat(bodyBytes)).expectProblem(413, "TOO_LARGE"))
        .contains(bodyBytes + " bytes", "limit is " + Limits.MAX_REQUEST_FRAME_BYTES);
  }

  @Test
  void acceptsLargestMessageAndRefusesLargerOnes() {
    for (int size :
        List.of(
            Limits.MAX_BODY_BYTES + 1, 4 * Limits.MAX_BODY_BYTES, Limits.MAX_REQUEST_FRAME_BYTES)) {
      postSend(epoch, 1, "'body':'" + "x".repeat(size) + "'").expectProblem(413, "TOO_LARGE");
    }
    sendMessage("'body':'" + "x".repeat(Limits.MAX_BODY_BYTES) + "'");
    assertThat(receiveMessage().get("body").asText()).hasSize(Limits.MAX_BODY_BYTES);
  }

  @Test
  void refusesRequestsWithTooManySmallItems() {
    String headers =
        IntStream.range(0, Limits.MAX_HEADER_COUNT)
            .mapToObj(index -> "'" + index + "':''")
            .collect(Collectors.joining(",", "'body':'','headers':{", "}"));
    IntFunction<Reply> sender =
        count ->
            postSend(
                epoch,
                1,
                String.join("},{'queue':'" + queue + "',", Collections.nCopies(count, headers)));
    HttpCaller verboseCaller = http;
    for (int index = 0; index <= 100; index++) {
      verboseCaller = verboseCaller.withHeader("h" + index, "");
    }

    assertThat(sender.apply(1001).expectProblem(413, "TOO_LARGE")).contains("64000");
    assertThat(sender.apply(2000).expectProblem(413, "TOO_LARGE")).contains("80000");
    sender.apply(1000).expectSuccess();
    assertThat(verboseCaller.get(queuePath).expectProblem(400, "INVALID_REQUEST"))
        .contains("100 headers")
        .containsPattern("has 10[1-9] headers");
  }

  @Test
  void closesAConnectionWithTooManyPipelinedRequestsOrUnfinishedHeaders() throws IOException {
    String head = "POST " + queuePath + "/receive HTTP/1.1\r\nHost: localhost\r\n";
    String longPoll = head + "Content-Length: 17\r\n\r\n{\"wait_ms\":60000}";
    URI url = URI.create(cluster.getBroker(0).getHttpUrl());
    for (String input : List.of(longPoll.repeat(33), head + "a:\r\n".repeat(250))) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), url.getPort())) {
        socket.setSoTimeout(50_000);
        socket.getOutputStream().write(input.getBytes(StandardCharsets.US_ASCII));

        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void refusesDestructiveRequestWithArgumentsThatItWouldIgnore() {
    sendMessage("'body':''");
    http.post(queuePath + "/purge", "{'key':'k'}").expectProblem(400, "INVALID_REQUEST");
    for (String suffix : List.of("?key=k", "/keys/%2E%2E")) {
      http.sendRequest("DELETE", queuePath + suffix, "")
          .await()
          .expectProblem(400, "INVALID_REQUEST");
    }
    assertThat(readQueueField("ready")).isEqualTo(1);
  }

  @Test
  void refusesSendToFullQueue() {
    http.sendGuarded("PUT", queuePath, "{'max_depth':1}").expectSuccess();
    AtomicLong sequence = new AtomicLong(1);
    // After a 503 the same sequence is sent again, as the API requires.
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              Reply reply = postSend(epoch, sequence.get(), "'key':'k','body':''");
              if (reply.status() == 200) {
                sequence.incrementAndGet();
              }
              return reply;
            },
            reply -> reply.status() != 200 && reply.status() != 503)
        .expectProblem(429, "OVERLOADED");
    assertThat(readQueueField("ready")).isEqualTo(sequence.get() - 1);
  }

  @Test
  void concurrentForwardedSendsExceedMaxDepthByOneRequest() {
    http.sendGuarded("PUT", queuePath, "{'max_depth':100}").expectSuccess();
    String message = "{'queue':'" + queue + "','body':''}";
    String send =
        "{'epoch':1,'first_sequence':1,'messages':[%s]}"
            .formatted(String.join(",", Collections.nCopies(1000, message)));
    List<String> producerIds =
        Stream.generate(() -> http.post("/v1/producers", "").expectSuccess().get("id").asText())
            .limit(8)
            .toList();

    List<Future<Reply>> replies =
        producerIds.stream()
            .map(id -> http.sendRequest("POST", "/v1/producers/" + id + "/send", send))
            .toList();

    assertThat(replies.stream().map(reply -> reply.await()).filter(reply -> reply.status() != 200))
        .hasSize(7)
        .map(reply -> reply.expectProblem(429, "OVERLOADED"))
        .containsOnly("queue \"" + queue + "\" refuses sends: it has reached its max_depth of 100");
    assertThat(readQueueField("ready")).isEqualTo(1000);
  }

  @ParameterizedTest
  @CsvSource({
    "Origin, https://other.invalid",
    "Origin, http://127.0.0.1:1",
    "Origin, null",
    "Sec-Fetch-Site, cross-site",
    "Sec-Fetch-Site, same-site",
    "Host, rebound.invalid",
    "Host, 127.0.0.1.rebound.invalid"
  })
  void refusesRequestOfPageFromAnotherOrigin(String header, String value) {
    sendMessage("'body':''");
    Reply reply = http.withHeader(header, value).post(queuePath + "/purge", "");
    reply.expectProblem(403, "PERMISSION_DENIED");
    assertThat(reply.headers().get("Access-Control-Allow-Origin")).isNull();
    assertThat(readQueueField("ready")).isEqualTo(1);
  }

  @Test
  void answersWithinTenSecondsWithoutQuorumAndAllowsRetry() {
    sendMessage("'key':'k','body':''");
    JsonNode delivery = receiveMessages(queuePath, "{'lease_ms':600000}").get(0);
    cluster.getBroker(1).getProcess().pause();
    cluster.getBroker(2).getProcess().pause();

    List<Future<Reply>> replies =
        List.of(
            http.sendRequest("PUT", queuePath + "-new", ""),
            http.sendRequest("GET", "/v1/cluster", ""),
            http.sendRequest("GET", queuePath, ""),
            http.sendRequest("GET", queuePath + "/keys/k/state", ""),
            http.sendRequest("GET", queuePath + "-absent/keys/k/state", ""),
            http.sendRequest("POST", queuePath + "/receive", ""),
            http.sendRequest("POST", producerPath + "-new/open", ""),
            http.sendRequest(
                "POST", producerPath + "/send", formatSend(epoch, 2, "'key':'k','body':''")),
            http.sendRequest("POST", formatLeasePath(delivery, "renew"), "{'lease_ms':600000}"),
            http.sendRequest("POST", formatLeasePath(delivery, "commit"), "{}"));
    Future<?> allReplies = Future.all(replies).timeout(10, TimeUnit.SECONDS);
    assertThat(runFailingStatusCommand())
        .contains("The controller is unavailable")
        .doesNotContain("healthy");
    allReplies.await();
    assertThat(List.of(cluster.getBroker(1), cluster.getBroker(2)))
        .as("paused brokers, which get SIGCONT if their process group becomes orphaned")
        .allMatch(broker -> broker.getProcess().isStopped());
    replies.forEach(reply -> reply.result().expectProblem(503, "UNAVAILABLE", "OUTCOME_UNKNOWN"));
    assertThat(http.get("/healthz").status()).isEqualTo(200);
    assertThat(http.get("/readyz").status()).isEqualTo(503);
    assertThat(http.get("/metrics").body())
        .containsPattern("(?m)^tiller_replication_replicas_leaderless [1-9]");

    SharedCluster.restoreBrokers(cluster);
    sendMessage("'key':'k','body':''");
    postLease(delivery, "commit", "{}").expectSuccess();
    assertThat(readQueueField("stored_total")).isEqualTo(2);
    assertThat(readQueueField("committed_total")).isEqualTo(1);
  }

  private String runFailingStatusCommand() {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode =
        Tiller.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute("cluster", "status", "--timeout=3s", "-b", cluster.getBroker(0).getAddress());
    assertThat(exitCode).isEqualTo(1);
    return output.toString();
  }
}
