package dev.tiller.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.audit.History.Commit;
import dev.tiller.audit.History.Lease;
import dev.tiller.audit.History.Output;
import dev.tiller.audit.History.Release;
import dev.tiller.audit.Requests.Reply;
import dev.tiller.client.Delivery;
import dev.tiller.client.Message;
import dev.tiller.client.ReceiveOptions;
import dev.tiller.client.ReceivedMessage;
import dev.tiller.client.StateChange;
import dev.tiller.client.TillerClient;
import dev.tiller.client.Worker;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Receives, renews, nacks and commits, and records the replies. It is thread-safe. */
final class ConsumerLoad {
  private static final Duration LEASE_DURATION = Duration.ofMillis(500);

  private final TillerClient client;
  private final Interfaces receivers;
  private final Interfaces committers;
  private final ProducerLoad producers;
  private final History history;
  private final AtomicLong leaseCount = new AtomicLong();

  /**
   * Low-level leases are received by {@code client} or over HTTP, and ended by {@code committers}.
   */
  ConsumerLoad(
      TillerClient client, Interfaces committers, ProducerLoad producers, History history) {
    this.client = client;
    this.committers = committers;
    receivers = new Interfaces(client.getLowLevelClient(), committers.httpClient());
    this.producers = producers;
    this.history = history;
  }

  /** Runs a worker for up to two seconds, then leaves the queue to low-level receives. */
  void runWorker(String queue, Random random) {
    boolean inRun = random.nextBoolean();
    long startNs = System.nanoTime();
    Worker worker =
        client
            .newWorker(queue)
            .concurrency(16)
            .leaseDuration(LEASE_DURATION.multipliedBy(2))
            .maxRunLength(inRun ? 256 : 1)
            .onError(failure -> history.add(new History.WorkerError(failure.toString())))
            .start(
                (message, transaction) -> {
                  Lease lease = recordLease(message, transaction.getState(), inRun, startNs);
                  if (shouldNack(queue, random)) {
                    transaction.nack(Duration.ofMillis(5));
                  } else if (random.nextInt(1000) == 0) {
                    transaction.abandon();
                  } else {
                    List<Output> outputs = createOutputs(lease);
                    if (!Requests.isUnkeyed(queue)) {
                      transaction.setState(lease.id().getBytes(UTF_8));
                    }
                    createMessages(outputs).forEach(transaction::send);
                    long commitNs = System.nanoTime();
                    transaction.onCommit(
                        (unused, failure) ->
                            history.add(
                                new Commit(
                                    lease.id(),
                                    outputs,
                                    commitNs,
                                    System.nanoTime(),
                                    Requests.getOutcome(null, failure))));
                  }
                });
    Requests.sleepMs(500 + random.nextLong(1500));
    worker.close();
    Requests.sleepMs(random.nextLong(600));
  }

  void receiveMessage(String queue, Random random) {
    long startNs = System.nanoTime();
    List<Delivery> deliveries =
        Requests.awaitReply(
                receivers
                    .chooseClient(random)
                    .receive(
                        queue, new ReceiveOptions(1, Duration.ofMillis(500), LEASE_DURATION, 1)))
            .value();
    if (deliveries == null || deliveries.isEmpty()) {
      return;
    }
    Delivery delivery = deliveries.get(0);
    Lease lease = recordLease(delivery, delivery.state(), false, startNs);
    long validUntilNs = prepareCommit(delivery, lease, random);
    String outcome = commitLease(delivery, lease, random);
    if (outcome.equals(History.EXPIRED) && validUntilNs > startNs) {
      long remainingMs = TimeUnit.NANOSECONDS.toMillis(validUntilNs - System.nanoTime());
      history.addProbe(
          Promise.LEASE_DURATION,
          lease + " remainingMs " + remainingMs,
          true,
          remainingMs <= OrderChecker.CLOCK_TOLERANCE_MS);
    }
    if (random.nextInt(10) == 0) {
      Requests.sleepMs(random.nextInt(20) == 0 ? 3000 : 0);
      // A repeated commit must keep the first outcome, so this deletion must never apply.
      history.addProbe(
          Promise.P6_REPEATED_COMMIT,
          lease.toString(),
          History.isSuccess(outcome) ? History.DUPLICATE : outcome,
          Requests.awaitReply(
                  committers
                      .chooseClient(random)
                      .commit(delivery.lease(), StateChange.DELETE, List.of()))
              .outcome());
    }
  }

  /** May nack, renew, outlast or misuse the lease. Returns the earliest time of its expiry. */
  private long prepareCommit(Delivery delivery, Lease lease, Random random) {
    if (shouldNack(delivery.queue(), random)) {
      String outcome =
          Requests.awaitReply(
                  committers
                      .chooseClient(random)
                      .nack(delivery.lease(), Duration.ofMillis(5), "audit"))
              .outcome();
      if (!History.isTransient(outcome)) {
        history.add(new Release(lease.id(), "nack " + outcome));
      }
      return lease.startNs();
    }
    int choice = random.nextInt(100);
    if (choice < 2) {
      Requests.sleepMs(400 + random.nextLong(500));
    }
    if (choice >= 1 && choice < 6) {
      long renewNs = System.nanoTime();
      Reply<Duration> reply =
          Requests.awaitReply(
              committers
                  .chooseClient(random)
                  .renew(delivery.lease(), LEASE_DURATION.multipliedBy(2)));
      Duration remaining = reply.value();
      if (remaining != null) {
        Requests.sleepMs(choice == 2 ? 600 + random.nextLong(600) : 0);
        return renewNs + remaining.toNanos();
      }
      if (reply.outcome().equals(History.EXPIRED)) {
        history.add(new Release(lease.id(), "renew " + reply.outcome()));
      }
    } else if (choice == 6) {
      List<Message> outputs =
          List.of(
              Requests.createMessage(Requests.SINK + "/0", "invalid " + lease.id()),
              Requests.createMessage("missing/0", ""));
      String outcome =
          Requests.awaitReply(
                  committers
                      .chooseClient(random)
                      .commit(delivery.lease(), StateChange.DELETE, outputs))
              .outcome();
      if (!outcome.equals(History.EXPIRED)) {
        history.addProbe(Promise.INVALID_COMMIT, lease.toString(), "QUEUE_NOT_FOUND", outcome);
      }
    }
    return lease.startNs() + LEASE_DURATION.toNanos();
  }

  private String commitLease(Delivery delivery, Lease lease, Random random) {
    List<Output> outputs = createOutputs(lease);
    String outcome;
    do {
      long startNs = System.nanoTime();
      outcome =
          Requests.awaitReply(
                  committers
                      .chooseClient(random)
                      .commit(
                          delivery.lease(),
                          Requests.isUnkeyed(lease.key())
                              ? StateChange.KEEP
                              : StateChange.set(lease.id().getBytes(UTF_8)),
                          createMessages(outputs)))
              .outcome();
      history.add(new Commit(lease.id(), outputs, startNs, System.nanoTime(), outcome));
    } while (History.isTransient(outcome));
    return outcome;
  }

  private Lease recordLease(
      ReceivedMessage message, byte @Nullable [] state, boolean inRun, long startNs) {
    Lease lease =
        new Lease(
            "L" + leaseCount.incrementAndGet(),
            Payloads.decodeName(message.headers(), message.body()),
            message.queue() + "/" + message.key(),
            message.messageId(),
            message.fencingToken(),
            message.attempt(),
            Requests.decodeState(state),
            inRun,
            startNs,
            System.nanoTime());
    history.add(lease);
    if (message.queue().equals(Requests.SOURCE) && !inRun) {
      producers.sendFollowOn(lease.key());
    }
    return lease;
  }

  private static boolean shouldNack(String queue, Random random) {
    return random.nextInt(100)
        < (queue.equals(Requests.FAILING) ? 50 : queue.equals(Requests.PARKING) ? 25 : 2);
  }

  /**
   * A source key writes to its middle and sink keys; the middle key writes to the same sink key. A
   * parking key writes an unkeyed message, which writes to any sink key. A fan-out key writes large
   * bodies to four sink keys.
   */
  private static List<Output> createOutputs(Lease lease) {
    int separator = lease.key().indexOf('/');
    List<String> queues =
        switch (lease.key().substring(0, separator)) {
          case Requests.SOURCE -> List.of(Requests.MIDDLE, Requests.SINK, Requests.SINK);
          case Requests.MIDDLE, Requests.UNKEYED -> List.of(Requests.SINK);
          case Requests.PARKING -> List.of(Requests.UNKEYED);
          case Requests.FAN_OUT -> Collections.nCopies(4, Requests.SINK);
          default -> List.of();
        };
    int firstKey =
        Requests.isUnkeyed(lease.key())
            ? lease.body().hashCode()
            : Integer.parseInt(lease.key().substring(separator + 1));
    int keyStride = lease.key().startsWith(Requests.FAN_OUT) ? 1 : 0;
    return IntStream.range(0, queues.size())
        .mapToObj(
            index ->
                new Output(
                    lease.body() + ">" + lease.id() + "." + index,
                    Requests.formatKey(
                        queues.get(index),
                        Math.floorMod(firstKey + index * keyStride, Requests.KEY_COUNT))))
        .toList();
  }

  private static List<Message> createMessages(List<Output> outputs) {
    return outputs.stream()
        .map(output -> Requests.createMessage(output.key(), output.body()))
        .toList();
  }
}
