package dev.tiller.cli.message;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.tiller.client.Message;
import dev.tiller.gateway.json.JsonInput;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads messages from JSON Lines, in memory that does not depend on the size of the input. */
final class MessageReader implements Closeable {
  private final JsonInput fields;
  private final JsonParser parser;
  private final String sourceName;
  private final @Nullable String defaultQueue;
  private int lineNumber = 1;

  /** Creates a reader that uses {@code defaultQueue} for lines without a {@code queue} field. */
  MessageReader(InputStream input, String sourceName, @Nullable String defaultQueue)
      throws IOException {
    parser = JsonInput.FACTORY.createParser(input);
    fields = new JsonInput(parser, (code, cause) -> createError(cause));
    this.sourceName = sourceName;
    this.defaultQueue = defaultQueue;
  }

  /** Returns the line on which the last message started. */
  int getLineNumber() {
    return lineNumber;
  }

  /**
   * Returns the next message, or null at the end.
   *
   * @throws IllegalArgumentException with the line number and the cause, if the input is invalid
   */
  @Nullable Message readMessage() throws IOException {
    try {
      JsonToken token = parser.nextToken();
      if (token == null) {
        return null;
      }
      lineNumber = parser.currentTokenLocation().getLineNr();
      if (token != JsonToken.START_OBJECT) {
        throw createError(
            "expected one JSON object per line, such as {\"key\":\"a\",\"body\":\"b\"}");
      }
      return fields.readMessage(defaultQueue);
    } catch (JsonProcessingException exception) {
      if (parser.getParsingContext().inRoot()) {
        lineNumber = parser.currentLocation().getLineNr();
      }
      throw createError("invalid JSON: " + exception.getOriginalMessage());
    }
  }

  /** Creates a failure that names the line of the last message. */
  IllegalArgumentException createError(String cause) {
    return new IllegalArgumentException(sourceName + " line " + lineNumber + ": " + cause);
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }
}
