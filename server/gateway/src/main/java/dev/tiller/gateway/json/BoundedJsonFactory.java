package dev.tiller.gateway.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.ContentReference;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.core.util.BufferRecycler;
import com.fasterxml.jackson.core.util.TextBuffer;
import java.io.IOException;

/**
 * Creates parsers that read a string above their length limit to its end, without keeping the
 * excess, before they throw. Jackson's own stop within the string and cannot continue.
 */
final class BoundedJsonFactory extends JsonFactory {
  private static final long serialVersionUID = 1;

  /** The parser that throws it stands at the end of the string. */
  static final class StringLengthException extends StreamConstraintsException {
    private static final long serialVersionUID = 1;

    private StringLengthException(int maxLength) {
      super("a string has more than " + maxLength + " characters");
    }
  }

  /** Copies the settings of {@code template}. */
  BoundedJsonFactory(JsonFactory template) {
    super(template, null);
  }

  @Override
  public JsonFactory copy() {
    return new BoundedJsonFactory(this);
  }

  @Override
  protected IOContext _createContext(ContentReference content, boolean resourceManaged) {
    return new IOContext(
        _streamReadConstraints,
        _streamWriteConstraints,
        _errorReportConfiguration,
        _getBufferRecycler(),
        content,
        resourceManaged) {
      @Override
      public TextBuffer constructReadConstrainedTextBuffer() {
        return new BoundedTextBuffer(
            bufferRecycler(), this.streamReadConstraints().getMaxStringLength());
      }
    };
  }

  /** Jackson validates the length when it appends a segment, and again when it joins them. */
  private static final class BoundedTextBuffer extends TextBuffer {
    private final int maxLength;
    private boolean appending;

    BoundedTextBuffer(BufferRecycler recycler, int maxLength) {
      super(recycler);
      this.maxLength = maxLength;
    }

    @Override
    public char[] finishCurrentSegment() throws IOException {
      if (size() > maxLength) {
        return getBufferWithoutReset();
      }
      appending = true;
      char[] segment = super.finishCurrentSegment();
      appending = false;
      return segment;
    }

    @Override
    protected void validateStringLength(int length) throws StringLengthException {
      if (length > maxLength && !appending) {
        throw new StringLengthException(maxLength);
      }
    }
  }
}
