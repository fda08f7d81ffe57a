package dev.tiller.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class PayloadsTest {
  private final Map<String, String> headers = Payloads.createHeaders("m1");
  private final byte[] body = Payloads.createBody("m1");

  @Test
  void decodesNameOfUnchangedMessage() {
    assertThat(Payloads.decodeName(headers, body)).isEqualTo("m1");
  }

  @Test
  void detectsChangedByte() {
    body[body.length - 1] ^= 1;
    assertThat(Payloads.decodeName(headers, body)).startsWith("corrupt");
  }

  @Test
  void detectsMissingHeadersAndBodyOfAnotherMessage() {
    assertThat(Payloads.decodeName(Map.of(), body)).startsWith("corrupt");
    assertThat(Payloads.decodeName(headers, Payloads.createBody("m2"))).startsWith("corrupt");
  }
}
