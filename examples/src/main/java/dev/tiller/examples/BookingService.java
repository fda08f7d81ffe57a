package dev.tiller.examples;

import static java.net.HttpURLConnection.HTTP_ACCEPTED;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tiller.client.ClientBuilder;
import dev.tiller.client.Message;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Transaction;
import dev.tiller.client.Worker;
import dev.tiller.client.admin.QueueOptions;
import dev.tiller.client.admin.TopicAdmin;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A web handler accepts bookings, a timer escalates those that are not confirmed in time, and a
 * topic tells three teams. Each event reaches each team once, although every web request is
 * repeated.
 *
 * <p>Usage: {@code BookingService BOOTSTRAP}
 */
public final class BookingService {
  private static final String COMMAND_QUEUE = "booking.commands";
  private static final String EVENT_TOPIC = "booking.events";
  private static final String TIMER_NAME = "confirmation";
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(3);
  private static final Pattern PATH = Pattern.compile("/bookings/([\\w-]{1,100})/(book|confirm)");

  /** Each team's queue, and the headers of the events that it needs. */
  private static final Map<String, Map<String, String>> FILTERS_BY_QUEUE =
      Map.of(
          "booking.tracking", Map.of(),
          "booking.billing", Map.of("type", "confirmed"),
          "booking.support", Map.of("type", "escalated"));

  private BookingService() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (TillerClient client = connectClient(arguments[0])) {
      runBooking(client, false)
          .forEach((queue, events) -> System.out.println(queue + " got " + events));
      runBooking(client, true)
          .forEach((queue, events) -> System.out.println(queue + " got " + events));
    }
  }

  /** Makes one booking, and returns the events that each team has processed for it. */
  static Map<String, String> runBooking(TillerClient client, boolean confirms)
      throws IOException, InterruptedException {
    createQueues(client);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> handleRequest(client, exchange));
    server.start();
    String bookingId = UUID.randomUUID().toString();
    // The commands are stored first, so that a slow machine cannot miss the deadline.
    try {
      for (String command : confirms ? List.of("book", "confirm") : List.of("book")) {
        postTwice(server.getAddress(), "/bookings/" + bookingId + "/" + command);
      }
    } finally {
      server.stop(0);
    }
    try (Worker bookings = client.newWorker(COMMAND_QUEUE).start(BookingService::handleCommand);
        Worker teams =
            client.newWorker(FILTERS_BY_QUEUE.keySet()).start(BookingService::addEvent)) {
      return waitForEvents(client, bookingId);
    }
  }

  private static void createQueues(TillerClient client) {
    TopicAdmin topics = client.getAdminClient().getTopicAdmin();
    client.getAdminClient().putQueue(COMMAND_QUEUE, QueueOptions.DEFAULT).join();
    topics.putTopic(EVENT_TOPIC).join();
    FILTERS_BY_QUEUE.forEach(
        (queue, filter) -> {
          client.getAdminClient().putQueue(queue, QueueOptions.DEFAULT).join();
          topics.putSubscription(EVENT_TOPIC, queue, filter).join();
        });
  }

  /** Keeps no state. A booking has each command once, so that is its idempotency key. */
  private static void handleRequest(TillerClient client, HttpExchange exchange) throws IOException {
    Matcher path = PATH.matcher(exchange.getRequestURI().getPath());
    int status = HTTP_BAD_REQUEST;
    if (path.matches()) {
      String command = path.group(2);
      try {
        client
            .sendIdempotent(
                Message.of(COMMAND_QUEUE, path.group(1), command.getBytes(UTF_8)), command)
            .join();
        status = HTTP_ACCEPTED;
      } catch (CompletionException failure) {
        // The caller may repeat the request, whatever its outcome was.
        status = HTTP_UNAVAILABLE;
      }
    }
    exchange.sendResponseHeaders(status, -1);
    exchange.close();
  }

  /** The timer, the event and the acknowledgement are committed together. */
  private static void handleCommand(ReceivedMessage message, Transaction transaction) {
    String type;
    if (message.timerName() != null) {
      type = "escalated";
    } else if (new String(message.body(), UTF_8).equals("book")) {
      transaction.setTimer(TIMER_NAME, CONFIRMATION_TIMEOUT, new byte[0]);
      type = "booked";
    } else {
      transaction.cancelTimer(TIMER_NAME);
      type = "confirmed";
    }
    transaction.send(
        Message.toTopic(EVENT_TOPIC, message.key(), type.getBytes(UTF_8)).withHeader("type", type));
  }

  /** Stands for a team's worker, which lists a booking's events in its state. */
  private static void addEvent(ReceivedMessage event, Transaction transaction) {
    byte[] state = transaction.getState();
    String earlier = state == null ? "" : new String(state, UTF_8) + ", ";
    transaction.setState((earlier + new String(event.body(), UTF_8)).getBytes(UTF_8));
  }

  /** Stands for a browser that repeats a request whose response was lost. */
  private static void postTwice(InetSocketAddress server, String path)
      throws IOException, InterruptedException {
    HttpClient http = HttpClient.newHttpClient();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://localhost:" + server.getPort() + path))
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    for (int attempt = 0; attempt < 2; attempt++) {
      int status = http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
      if (status != HTTP_ACCEPTED) {
        throw new IOException("POST " + path + " returned the status " + status);
      }
    }
  }

  /** A booking ends with two events for tracking and one for another team. */
  private static Map<String, String> waitForEvents(TillerClient client, String bookingId)
      throws InterruptedException {
    Map<String, String> eventsByQueue = new TreeMap<>();
    while (eventsByQueue.size() < 2
        || !eventsByQueue.getOrDefault("booking.tracking", "").contains(",")) {
      Thread.sleep(50);
      for (String queue : FILTERS_BY_QUEUE.keySet()) {
        client
            .getLowLevelClient()
            .readState(queue, bookingId)
            .join()
            .ifPresent(state -> eventsByQueue.put(queue, new String(state, UTF_8)));
      }
    }
    return eventsByQueue;
  }

  private static TillerClient connectClient(String bootstrap) {
    ClientBuilder builder =
        TillerClient.builder(bootstrap).token(System.getenv().getOrDefault("TILLER_TOKEN", ""));
    String caFile = System.getenv().getOrDefault("TILLER_TLS_CA", "");
    return (caFile.isEmpty() ? builder : builder.tlsCaFile(Path.of(caFile))).build();
  }
}
