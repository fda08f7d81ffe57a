package dev.tiller.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;

/**
 * The UTF-8 body of a batch, which has the form <code>{"name": [{...}, ...]}</code>. No read passes
 * the end of an element, so a new parser can continue after an element in which the previous one
 * has failed.
 */
public final class BatchInputStream extends InputStream {
  private static final int ARRAY_DEPTH = 2;

  private final InputStream source;
  private final byte[] buffer = new byte[8192];

  /** The start of a batch, which a new parser reads first. */
  private InputStream prefix = InputStream.nullInputStream();

  private int position;
  private int limit;
  private int depth;
  private boolean inString;
  private boolean escaped;

  private BatchInputStream(InputStream source) {
    this.source = source;
  }

  /** Creates the parser of a batch in any encoding of JSON. The caller closes {@code body}. */
  public static JsonParser createParser(InputStream body) throws IOException {
    JsonParser parser = JsonInput.createParser(new BatchInputStream(body));
    // Jackson decodes UTF-16 and UTF-32 with a Reader, which it has not read yet.
    return parser.getInputSource() instanceof Reader reader
        ? JsonInput.createParser(new BatchInputStream(new Utf8InputStream(reader)))
        : parser;
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
  }

  @Override
  public int read(byte[] target, int offset, int maxLength) throws IOException {
    if (prefix.available() > 0) {
      return prefix.read(target, offset, maxLength);
    }
    if (!tryFillBuffer()) {
      return -1;
    }
    int startPosition = position;
    scanBytes(position + Math.min(maxLength, limit - position));
    System.arraycopy(buffer, startPosition, target, offset, position - startPosition);
    return position - startPosition;
  }

  /**
   * Discards the rest of the current element without validating it, and returns a parser that
   * stands at the end of an element of the array {@code arrayName}.
   */
  JsonParser createParserAfterElement(String arrayName) throws IOException {
    while (depth > ARRAY_DEPTH && tryFillBuffer()) {
      scanBytes(limit);
    }
    prefix = new ByteArrayInputStream(("{\"" + arrayName + "\":[{}").getBytes(UTF_8));
    JsonParser parser = JsonInput.createParser(this);
    while (!parser.hasToken(JsonToken.END_OBJECT)) {
      parser.nextToken();
    }
    return parser;
  }

  /** Returns false at the end of the source. */
  private boolean tryFillBuffer() throws IOException {
    if (position == limit) {
      position = 0;
      limit = Math.max(0, source.read(buffer));
    }
    return position < limit;
  }

  /** Advances to {@code endPosition}, or to the end of an element if that is earlier. */
  private void scanBytes(int endPosition) {
    while (position < endPosition) {
      byte value = buffer[position++];
      if (inString) {
        inString = escaped || value != '"';
        escaped = !escaped && value == '\\';
      } else if (value == '"') {
        inString = true;
      } else if (value == '{' || value == '[') {
        depth++;
      } else if ((value == '}' || value == ']') && --depth == ARRAY_DEPTH) {
        return;
      }
    }
  }
}
