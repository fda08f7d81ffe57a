package dev.tiller.verifier.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A child process that performs one I/O operation per input line and prints its result. */
final class FaultProbe {
  private static final int READ_TIMEOUT_MS = 200;

  private final Path path;
  private final FileChannel file;
  private final Socket connected;
  private final Socket accepted;

  private FaultProbe(Path path) throws IOException {
    this.path = path;
    file =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      connected = new Socket(listener.getInetAddress(), listener.getLocalPort());
      accepted = listener.accept();
    }
    connected.setTcpNoDelay(true);
    accepted.setSoTimeout(READ_TIMEOUT_MS);
  }

  public static void main(String[] args) throws IOException {
    FaultProbe probe = new FaultProbe(Path.of(args[0]));
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      try {
        System.out.println(probe.runOperation(line.split(" ")));
      } catch (IOException e) {
        System.out.println(e.getClass().getSimpleName());
      }
    }
  }

  private Object runOperation(String[] words) throws IOException {
    return switch (words[0]) {
      case "write" ->
          file.write(ByteBuffer.wrap(words[2].getBytes(UTF_8)), Long.parseLong(words[1]));
      case "sync" -> {
        file.force(false);
        yield "synced";
      }
      case "free" -> path.toFile().getUsableSpace();
      case "port" -> connected.getPort();
      case "transmit" -> {
        connected.getOutputStream().write('x');
        yield (char) accepted.getInputStream().read();
      }
      default -> throw new IllegalArgumentException("unknown operation " + words[0]);
    };
  }
}
