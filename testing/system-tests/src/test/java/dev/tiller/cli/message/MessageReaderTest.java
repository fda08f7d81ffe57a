package dev.tiller.cli.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.Message;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MessageReaderTest {
  @Test
  void acceptsByteOrderMarkCarriageReturnsAndBlankLines() throws IOException {
    List<Message> messages =
        readMessages(
            "\uFEFF{\"body\":\"é\",\"key\":null}\r\n\r\n {\"queue\":\"other\",\"key\":17,\"body_base64\":\"/w==\",\"delay_ms\":5}");

    assertThat(messages).extracting(Message::queue).containsExactly("default", "other");
    assertThat(messages).extracting(Message::key).containsExactly(null, "17");
    assertThat(messages)
        .extracting(Message::body)
        .containsExactly("é".getBytes(UTF_8), new byte[] {-1});
    assertThat(messages.get(1).delay()).hasMillis(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\r\r\n", "\n\r", "\r"})
  void errorNamesTheLineWhateverItsEnd(String lineEnd) {
    String text =
        String.join(lineEnd, "{\"body\":\"a\"}", "", "{\"body\":\"b\"}", "{\"body\":\"\r\"}");

    assertThatThrownBy(() -> readMessages(text)).hasMessageContaining("input line 4: invalid JSON");
  }

  @Test
  void acceptsADelayWithUnits() throws IOException {
    assertThat(readMessages("{\"body\":\"a\",\"delay_ms\":\"1h30m\"}").get(0).delay())
        .hasMinutes(90);
  }

  @Test
  void jsonBodyKeepsItsNumbersAsWritten() throws IOException {
    String body = "{\"price\":1.10,\"ids\":[12345678901234567890,1e400],\"note\":null}";
    Message message = readMessages("{\"body\":" + body + ",\"key\":\"k\"}").get(0);

    assertThat(new String(message.body(), UTF_8)).isEqualTo(body);
    assertThat(message.key()).isEqualTo("k");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"body":"a","Key":"k"}              | unknown field "Key"
          {"key":"k"}                         | exactly one of
          {"body":"a","body_base64":"YQ=="}   | exactly one of
          {"body":"a","body":"b"}             | Duplicate field
          {"body":"a","key":1.5}              | "key" must be a string
          {"body":"a","delay_ms":"5"}         | "delay_ms" must be an integer
          {"body_base64":"!"}                 | base64
          [{"body":"a"}]                      | one JSON object per line
          {"body":"a"                         | invalid JSON
          plain text                          | invalid JSON
          """)
  void invalidLineNamesItsNumberAndCause(String line, String cause) {
    assertThatThrownBy(() -> readMessages("{\"body\":\"valid\"}\n\n" + line + "\n"))
        .hasMessageContaining("input line 3: ")
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"}", ",\"key\":\"a\"}", " {\"body\":\"c\"}", " 5", " text"})
  void lineWithTextAfterItsObjectYieldsNoMessage(String suffix) throws IOException {
    for (String lineEnd : List.of("\n", "\r\n", "\r")) {
      String text = String.join(lineEnd, "{\"body\":\"a\"}", "{\"body\":\"b\"}" + suffix, "");
      List<Message> messages = new ArrayList<>();
      try (MessageReader reader = createReader(new ByteArrayInputStream(text.getBytes(UTF_8)))) {
        assertThatThrownBy(() -> reader.readMessages(messages::add))
            .hasMessageContaining("input line 2: ");
      }
      assertThat(messages).map(Message::body).containsExactly("a".getBytes(UTF_8));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16"})
  void finishedLineDoesNotWaitForTheNextOne(Charset charset) throws IOException {
    List<Message> messages = new ArrayList<>();
    InputStream slowPipe =
        new ByteArrayInputStream("{\"body\":\"a\"}\n".getBytes(charset)) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            assertThat(messages).hasSize(available() > 0 ? 0 : 1);
            return super.read(buffer, offset, length);
          }
        };

    try (MessageReader reader = createReader(slowPipe)) {
      reader.readMessages(messages::add);
    }

    assertThat(messages).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "UTF-16LE,3dd8",
    "UTF-16BE,dc00",
    "UTF-8,c0af",
    "UTF-8,f4908080",
    "UTF-32BE,80000041"
  })
  void malformedTextIsRefusedAfterThePrecedingLines(Charset charset, String malformedHex)
      throws IOException {
    String body = "aé東😀\ufffd".repeat(3000);
    ByteArrayOutputStream input = new ByteArrayOutputStream();
    input.writeBytes(("{\"body\":\"" + body + "\"}\n{\"body\":\"").getBytes(charset));
    input.writeBytes(HexFormat.of().parseHex(malformedHex));
    input.writeBytes("100\"}\n".getBytes(charset));
    List<Message> messages = new ArrayList<>();

    try (MessageReader reader = createReader(new ByteArrayInputStream(input.toByteArray()))) {
      assertThatThrownBy(() -> reader.readMessages(messages::add))
          .hasMessage("input line 2: invalid JSON: the input is not valid " + charset);
    }

    assertThat(messages).map(Message::body).containsExactly(body.getBytes(UTF_8));
  }

  private static MessageReader createReader(InputStream input) throws IOException {
    return new MessageReader(input, "input", "default");
  }

  private static List<Message> readMessages(String text) throws IOException {
    List<Message> messages = new ArrayList<>();
    try (MessageReader reader = createReader(new ByteArrayInputStream(text.getBytes(UTF_8)))) {
      reader.readMessages(messages::add);
    }
    return messages;
  }
}
