package dev.tiller.cli.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.tiller.gateway.json.JsonOutput;
import dev.tiller.protocol.wire.Header;
import dev.tiller.recovery.RowExporter;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes exported rows as JSON Lines. {@code tiller send --jsonl} reads those of the messages. */
final class ExportFiles implements RowExporter.Sink, Closeable {
  private final Writer messages;
  private final Writer states;

  ExportFiles(Path directory) throws IOException {
    Files.createDirectories(directory);
    messages = Files.newBufferedWriter(directory.resolve("messages.jsonl"));
    states = Files.newBufferedWriter(directory.resolve("states.jsonl"));
  }

  @Override
  public void writeMessage(
      String queue, ByteString key, List<Header> headers, ByteString body, long delayMs)
      throws IOException {
    ObjectNode line = createLine(queue, key);
    headers.forEach(
        header -> line.withObjectProperty("headers").put(header.getName(), header.getValue()));
    if (delayMs > 0) {
      line.put("delay_ms", delayMs);
    }
    messages.write(
        JsonOutput.formatLine(JsonOutput.putBytes(line, "body", body.toByteArray())) + "\n");
  }

  @Override
  public void writeState(String queue, ByteString key, ByteString state) throws IOException {
    ObjectNode line = JsonOutput.putBytes(createLine(queue, key), "state", state.toByteArray());
    states.write(JsonOutput.formatLine(line) + "\n");
  }

  @Override
  public void close() throws IOException {
    try (messages) {
      states.close();
    }
  }

  private static ObjectNode createLine(String queue, ByteString key) {
    ObjectNode line = JsonOutput.createObject().put("queue", queue);
    return key.isEmpty() ? line : line.put("key", key.toStringUtf8());
  }
}
