package dev.tiller.cli.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tiller.protocol.Limits;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
  void invalidBase64FailsOnlyItsCommit() {
    assertThat(postBeforeValidCommit(List.of("'state_base64':'AA!AAAAA'")))
        .containsExactly("INVALID_REQUEST");
  }

  /** Returns the codes of the commits with {@code invalidFields}. */
  private List<String> postBeforeValidCommit(List<String> invalidFields) {
    sendMessage("'body':''");
    String commits =
        invalidFields.stream().map(fields -> "{'lease':'a'," + fields + "},").collect(joining())
            + "{'lease':"
            + receiveMessage().get("lease")
            + "}";
    HttpCaller.Reply reply = http.post("/v1/commits", "{'commits':[" + commits + "]}");
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    JsonNode results = ApiDescription.parseJson(reply.body()).get("results");
    assertJson(results.get(invalidFields.size()), "{'duplicate':false}");
    return results.findValuesAsText("code");
  }
}
