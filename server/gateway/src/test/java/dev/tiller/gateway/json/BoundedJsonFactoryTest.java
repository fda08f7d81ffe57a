package dev.tiller.gateway.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BoundedJsonFactoryTest {
  private static final int MAX_LENGTH =
      JsonInput.FACTORY.streamReadConstraints().getMaxStringLength();

  @ParameterizedTest
  @CsvSource({
    "UTF-8,x,1",
    "UTF-8,x,3000000",
    "UTF-8,😀\\\"é,300000",
    "UTF-16,x,1",
    "UTF-16,😀\\\"é,300000"
  })
  void neitherKeepsNorReturnsALongStringAndContinuesAfterIt(
      String charset, String excess, int repeatCount) throws IOException {
    String longest = "x".repeat(MAX_LENGTH);
    String json = "[\"%s\",\"%s\"]".formatted(longest + excess.repeat(repeatCount), longest);
    try (JsonParser parser = JsonInput.FACTORY.copy().createParser(json.getBytes(charset))) {
      parser.nextToken();
      parser.nextToken();

      assertThatExceptionOfType(StreamConstraintsException.class).isThrownBy(parser::getText);
      assertThatExceptionOfType(StreamConstraintsException.class)
          .isThrownBy(parser::getTextCharacters);
      assertThat(parser.getTextLength()).isLessThan(MAX_LENGTH + 200_000);
      assertThat(parser.nextTextValue()).isEqualTo(longest);
    }
  }
}
