package dev.tiller.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key in a URL names exactly that key, or the request is refused. */
class HttpUriTest extends HttpFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "/keys/München/state",
        "/keys/M%FCnchen/state",
        "/keys/%ED%A0%80/state",
        "/messages?key=München",
        "/messages?key=M%FCnchen"
      })
  void refusesTextThatIsNotPercentEncodedUtf8(String suffix) throws IOException {
    URI url = URI.create(cluster.getBroker(0).getHttpUrl());
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      String request = "GET %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.formatted(queuePath + suffix).getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 400")
          .contains("percent-encoded UTF-8");
    }
  }

  @Test
  void readsKeysWithASemicolonOrEncodedText() {
    sendMessage("'key':'a','body':'other'");
    sendMessage("'key':'a;ü','body':'own'");

    assertThat(http.get(queuePath + "/messages?key=a;%C3%BC").body())
        .contains("\"own\"")
        .doesNotContain("\"other\"");
  }
}
