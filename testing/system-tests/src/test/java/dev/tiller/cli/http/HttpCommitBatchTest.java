package dev.tiller.cli.http;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.protocol.Limits;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit that the parser refuses does not fail the others of its batch. */
class HttpCommitBatchTest extends HttpFixture {
  @Test
  void refusedCommitsGetTheirOwnProblems() {
    String output = "{'queue':'" + queue + "','body':''}";
    String headers =
        IntStream.rangeClosed(0, Limits.MAX_HEADER_COUNT)
            .mapToObj(index -> "'h" + index + "':''")
            .collect(joining(","));

    assertThat(
            postBeforeValidCommit(
                List.of(
                    "'outputs':" + Collections.nCopies(Limits.MAX_OUTPUTS_PER_COMMIT + 1, output),
                    "'outputs':[{'headers':{" + headers + "}}," + output + "]",
                    "'state':" + Collections.nCopies(2000, "'" + "x".repeat(1000) + "'"),
                    "'state':'\\ud800'",
                    "'message_count':99999999999",
                    "'unknown':{'nested':[{}]}",
                    "'state':'','delete_state':true")))
        .containsExactly(
            "TOO_LARGE",
            "TOO_LARGE",
            "TOO_LARGE",
            "INVALID_REQUEST",
            "INVALID_REQUEST",
            "INVALID_REQUEST",
            "INVALID_REQUEST");
  }

  @Test
  void stringAboveTheParsersLimitFailsOnlyItsCommit() {
    String text = "'" + "x".repeat(3 * Limits.MAX_BODY_BYTES) + "'";

    assertThat(
            postBeforeValidCommit(
                List.of(
                    "'state':" + text,
                    "'state':[" + text + "]",
                    "'state_base64':" + text,
                    "'outputs':[{'key':" + text + "}]")))
        .containsExactly("TOO_LARGE", "TOO_LARGE", "TOO_LARGE", "TOO_LARGE");
  }

  @Test
  void nameNumberOrNestingAboveTheParsersLimitFailsOnlyItsCommit() {
    String name = "'" + "é}]\\'".repeat(30_000) + "\\\\'";
    String number = "1".repeat(3 * Limits.MAX_BODY_BYTES);
    String arrays = "[".repeat(100_000) + "]".repeat(100_000);
    List<String> invalidFields =
        List.of(
            name + ":1",
            "'outputs':[{'headers':{" + name + ":''}}]",
            "'state':{" + name + ":1}",
            "'state':" + "1".repeat(1001),
            "'state':[0." + number + "]",
            "'message_count':" + number,
            "'state':" + arrays,
            "'state':" + "{'a':".repeat(1001) + "1" + "}".repeat(1001));

    assertThat(postBeforeValidCommit(invalidFields))
        .hasSameSizeAs(invalidFields)
        .containsOnly("TOO_LARGE");
    assertThat(postBeforeValidCommit(List.of("'unknown':" + arrays)))
        .containsExactly("INVALID_REQUEST");
  }

  @Test
  void repeatedOrTooManyFieldsFailOnlyTheirCommit() {
    String fields =
        IntStream.range(0, 300_000).mapToObj(index -> "'f" + index + "':1").collect(joining(","));

    assertThat(postBeforeValidCommit(List.of("'state':{'a':1,'a':2}", "'state':{" + fields + "}")))
        .containsExactly("INVALID_REQUEST", "TOO_LARGE");
  }

  @Test
  void unpairedSurrogateInANameFailsOnlyItsCommit() {
    List<String> invalidFields =
        List.of(
            "'state':{'a\\ud83d':1}",
            "'outputs':[{'headers':{'\\ude00':''}}]",
            "'\\ud83d\\u0041':1",
            "'\\ud83d\\n':1",
            "'unknown':{'\\ud83d':1}");

    assertThat(postBeforeValidCommit(invalidFields))
        .hasSameSizeAs(invalidFields)
        .containsOnly("INVALID_REQUEST");
  }

  @Test
  void malformedJsonAfterASkippedCommitFailsTheBatch() {
    String start = "{'commits':[{'state':" + "1".repeat(1001);

    for (String end : List.of(",", "}", "}{}]}", "}]}{}", "}],'commits':[]}")) {
      http.post("/v1/commits", start + end).expectProblem(400, "INVALID_REQUEST");
    }
  }

  @Test
  void invalidBase64FailsOnlyItsCommit() {
    assertThat(postBeforeValidCommit(List.of("'state_base64':'AA!AAAAA'")))
        .containsExactly("INVALID_REQUEST");
  }

  @Test
  void unknownFieldInUtf16FailsOnlyItsCommit() {
    assertThat(postUtf16BeforeValidCommit("'unknown':1"))
        .contains("INVALID_REQUEST", "\"duplicate\":false");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-16BE", "UTF-32LE", "X-UTF-32BE-BOM"})
  void numberAboveTheParsersLimitFailsOnlyItsCommitInAnyEncoding(Charset charset) {
    // In UTF-16 and UTF-32, these characters contain the bytes of a quote and of brackets.
    String invalidFields = "'state':[" + "1".repeat(1001) + ",'∢絝😀']";

    assertThat(postBatch(createJsonBatch(invalidFields).getBytes(charset)))
        .contains("TOO_LARGE", "\"duplicate\":false");
  }

  @Test
  void surrogateInUtf32IsNotReplaced() {
    int[] codeUnits = createJsonBatch("'state':'" + (char) 0xd800 + "'").chars().toArray();
    ByteBuffer body = ByteBuffer.allocate(Integer.BYTES * codeUnits.length);
    body.asIntBuffer().put(codeUnits);

    assertThat(postBatch(body.array())).contains("INVALID_REQUEST", "surrogate");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void surrogateInUtf16IsNotReplaced(boolean isBatch) {
    sendMessage("'key':'k','body':''");
    String lease = receiveMessage().get("lease").asText();
    String json =
        isBatch ? "{'commits':[{'lease':'" + lease + "','state':'~100'}]}" : "{'state':'~100'}";
    ByteBuffer body = ByteBuffer.allocate(Character.BYTES * json.length());
    body.asCharBuffer().put(json.replace('\'', '"').replace('~', (char) 0xd83d));

    assertThat(postBytes(isBatch ? "/v1/commits" : "/v1/leases/" + lease + "/commit", body.array()))
        .contains("INVALID_REQUEST", "not valid UTF-16BE");
  }

  private String postUtf16BeforeValidCommit(String invalidFields) {
    return postBatch(createJsonBatch(invalidFields).getBytes(UTF_16LE));
  }

  private String createJsonBatch(String invalidFields) {
    return createBatch(List.of(invalidFields)).replace('\'', '"');
  }

  private String postBatch(byte[] body) {
    return postBytes("/v1/commits", body);
  }

  /** Returns the body of the response. */
  private String postBytes(String path, byte[] body) {
    return http.client()
        .request(HttpMethod.POST, path)
        .compose(
            request -> {
              Future<Buffer> responseBody = request.response().compose(HttpClientResponse::body);
              request.end(Buffer.buffer(body));
              return responseBody;
            })
        .timeout(60, TimeUnit.SECONDS)
        .await()
        .toString();
  }

  /** Returns a batch whose last commit is valid. */
  private String createBatch(List<String> invalidFields) {
    sendMessage("'body':''");
    return "{'commits':["
        + invalidFields.stream().map(fields -> "{'lease':'a'," + fields + "},").collect(joining())
        + "{'lease':"
        + receiveMessage().get("lease")
        + "}]}";
  }

  /** Returns the codes of the commits with {@code invalidFields}. */
  private List<String> postBeforeValidCommit(List<String> invalidFields) {
    HttpCaller.Reply reply = http.post("/v1/commits", createBatch(invalidFields));
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    JsonNode results = ApiDescription.parseJson(reply.body()).get("results");
    assertJson(results.get(invalidFields.size()), "{'duplicate':false}");
    return results.findValuesAsText("code");
  }
}
