package dev.tiller.cli.message;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.tiller.client.Message;
import dev.tiller.gateway.json.JsonInput;
import dev.tiller.gateway.json.StrictTextInputStream;
import java.io.CharConversionException;
import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads messages from JSON Lines, in memory that does not depend on the size of the input. */
final class MessageReader implements Closeable {
  private final JsonInput fields;
  private final JsonParser parser;
  private final String sourceName;
  private final @Nullable String defaultQueue;
  private final boolean defaultIsTopic;
  private int lineNumber = 1;
  private Predicate<Message> consumer = message -> false;
  private boolean stopped;

  /** A message whose last line, {@link #pendingEndLine}, may still turn out to be invalid. */
  private @Nullable Message pendingMessage;

  private int pendingEndLine;

  /** Creates a reader whose default is no topic. */
  MessageReader(InputStream input, String sourceName, @Nullable String defaultQueue)
      throws IOException {
    this(input, sourceName, defaultQueue, false);
  }

  /** Creates a reader that uses {@code defaultQueue} for lines without a destination. */
  MessageReader(
      InputStream input, String sourceName, @Nullable String defaultQueue, boolean defaultIsTopic)
      throws IOException {
    parser =
        JsonInput.FACTORY.createParser(
            new LineEndInputStream(new StrictTextInputStream(new ObservedInput(input))));
    fields = new JsonInput(parser, (code, cause) -> createError(cause));
    this.sourceName = sourceName;
    this.defaultQueue = defaultQueue;
    this.defaultIsTopic = defaultIsTopic;
  }

  /** Returns the line on which the last message started. */
  int getLineNumber() {
    return lineNumber;
  }

  /**
   * Passes each message to {@code messageConsumer} once its whole line is valid, until that returns
   * false or the input ends.
   *
   * @throws IllegalArgumentException with the line number and the cause, if the input is invalid
   */
  void readMessages(Predicate<Message> messageConsumer) throws IOException {
    consumer = messageConsumer;
    try {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        int tokenLine = parser.currentTokenLocation().getLineNr();
        passMessageBefore(tokenLine);
        if (stopped) {
          return;
        }
        if (pendingMessage != null) {
          throw createError("text follows the JSON object on its line");
        }
        lineNumber = tokenLine;
        if (token != JsonToken.START_OBJECT) {
          throw createError(
              "expected one JSON object per line, such as {\"key\":\"a\",\"body\":\"b\"}");
        }
        pendingMessage = fields.readMessage(defaultQueue, defaultIsTopic);
        pendingEndLine = parser.currentTokenLocation().getLineNr();
      }
      passMessageBefore(Integer.MAX_VALUE);
    } catch (JsonProcessingException exception) {
      throw handleSyntaxError(exception.getOriginalMessage());
    } catch (CharConversionException exception) {
      throw handleSyntaxError(exception.getMessage());
    }
  }

  /** Passes on the message of an earlier line, and returns the failure of the current one. */
  private IllegalArgumentException handleSyntaxError(@Nullable String cause) {
    int errorLine = parser.currentLocation().getLineNr();
    passMessageBefore(errorLine);
    if (pendingMessage == null && parser.getParsingContext().inRoot()) {
      lineNumber = errorLine;
    }
    return createError("invalid JSON: " + cause);
  }

  private void passMessageBefore(int line) {
    Message message = pendingMessage;
    if (message != null && pendingEndLine < line) {
      pendingMessage = null;
      stopped = !consumer.test(message);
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

  /** Passes on a finished line before the parser waits for the next one of a slow pipe. */
  private final class ObservedInput extends FilterInputStream {
    ObservedInput(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      if (pendingMessage != null) {
        passMessageBefore(parser.currentLocation().getLineNr());
      }
      return stopped ? -1 : in.read(buffer, offset, length);
    }
  }
}
