package dev.tiller.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.cli.http.HttpCaller.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Follows "Recovering a producer" in docs/http.md, and administers producer names. */
class HttpProducerTest extends HttpFixture {
  private static final String BODY = "'body':'order'";

  @Test
  void reopeningAfterFencingOrAGapResumesFromTheNextSequence() {
    sendMessage(BODY);
    postSend(epoch, 3, BODY).expectProblem(409, "SEQUENCE_GAP");
    http.sendGuarded("POST", producerPath + "/open", "").expectSuccess();
    postSend(epoch, 2, BODY).expectProblem(409, "FENCED_EPOCH");

    JsonNode session = reopenProducer(epoch).expectSuccess();
    for (long sequence = session.get("next_sequence").asLong(); sequence <= 3; sequence++) {
      postSend(session.get("epoch").asLong(), sequence, BODY).expectSuccess();
    }

    assertThat(readQueueField("stored_total")).isEqualTo(3);
  }

  @Test
  void idOfAnEarlierOpenIsFencedEvenWithTheCurrentEpoch() {
    JsonNode earlier = reopenProducer(epoch).expectSuccess();
    JsonNode later = reopenProducer(epoch).expectSuccess();
    String send = formatSend(later.get("epoch").asLong(), 1, BODY);

    http.post("/v1/producers/" + earlier.get("id").asText() + "/send", send)
        .expectProblem(409, "FENCED_EPOCH");
    http.post("/v1/producers/" + later.get("id").asText() + "/send", send).expectSuccess();
  }

  @Test
  void deletedNameIsRefusedUntilItIsReset() {
    IntStream.range(0, 10).forEach(index -> sendMessage(BODY));
    deleteProducer("").expectSuccess();

    assertThat(postSend(epoch, 10, BODY).expectProblem(409, "SESSION_EXPIRED"))
        .contains("an earlier attempt may have");
    reopenProducer(epoch).expectProblem(409, "SESSION_EXPIRED");
    http.get(producerPath).expectProblem(404, "NOT_FOUND");

    long newEpoch = resetProducer("{'next_sequence':11}").expectSuccess().get("epoch").asLong();
    for (int sequence = 1; sequence <= 12; sequence++) {
      postSend(newEpoch, sequence, BODY).expectSuccess();
    }
    resetProducer("{'next_sequence':11}").expectProblem(409, "CONFLICT");
    reopenProducer(epoch).expectProblem(409, "SESSION_EXPIRED");
    assertThat(reopenProducer(newEpoch).expectSuccess().get("next_sequence").asLong())
        .isEqualTo(13);
    assertThat(readQueueField("stored_total")).isEqualTo(12);
  }

  @Test
  void anonymousProducersDeduplicateSeparatelyUntilTheyAreClosed() {
    for (String body : List.of("", "{'queue':'" + queue + "'}")) {
      JsonNode session = http.post("/v1/producers", body).expectSuccess();
      String path = "/v1/producers/" + session.get("id").asText();
      String send = formatSend(session.get("epoch").asLong(), 1, BODY);

      http.post(path + "/send", send).expectSuccess();
      assertJson(
          http.post(path + "/send", send).expectSuccess(),
          "{'results':[{'sequence':1,'duplicate':true}]}");
      http.post(path + "/close", "").expectSuccess();
      http.post(path + "/close", "").expectSuccess();
      http.post(path + "/send", send).expectProblem(409, "SESSION_EXPIRED");
    }

    assertThat(readQueueField("stored_total")).isEqualTo(2);
    http.post("/v1/producers", "{'queue':'absent'}").expectProblem(404, "QUEUE_NOT_FOUND");
    http.post(producerPath + "/close", "").expectProblem(400, "INVALID_REQUEST");
  }

  @Test
  void invalidRequestsLeaveTheProducerOpen() {
    reopenProducer(-1).expectProblem(400, "INVALID_REQUEST");
    http.post(producerPath + "/open", "{'epoch':1}").expectProblem(400, "INVALID_REQUEST");
    for (String body :
        List.of("", "{'next_sequence':0}", "{'next_sequence':" + Long.MAX_VALUE + "}")) {
      resetProducer(body).expectProblem(400, "INVALID_REQUEST");
    }
    deleteProducer("?epoch=" + (epoch + 1)).expectProblem(409, "CONFLICT");
    deleteProducer("?epoch=x").expectProblem(400, "INVALID_REQUEST");
    http.get("/v1/producers?limit=10001").expectProblem(400, "INVALID_REQUEST");

    sendMessage(BODY);
  }

  @Test
  void pagesListEachNameOnce() {
    List<String> created = IntStream.range(0, 20).mapToObj(index -> queue + "." + index).toList();
    created.forEach(name -> http.post("/v1/producers/" + name + "/open", "").expectSuccess());

    List<String> listed = new ArrayList<>();
    for (String after = ""; after != null; ) {
      JsonNode page = http.get("/v1/producers?limit=7&after=" + after).expectSuccess();
      listed.addAll(page.get("producers").findValuesAsText("name"));
      after = page.get("next_after").textValue();
    }

    assertThat(listed).containsAll(created).doesNotHaveDuplicates();
    assertThat(http.get("/metrics").body())
        .contains("tiller_producer_names ", "tiller_producer_names_max_fill_ratio");
  }

  private Reply reopenProducer(long previousEpoch) {
    return http.sendGuarded(
        "POST", producerPath + "/open", "{'previous_epoch':" + previousEpoch + "}");
  }

  private Reply resetProducer(String body) {
    return http.sendGuarded("POST", producerPath + "/reset", body);
  }

  private Reply deleteProducer(String query) {
    return http.sendGuarded("DELETE", producerPath + query, "");
  }
}
