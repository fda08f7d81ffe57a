package dev.tiller.queue.producer;

import dev.tiller.queue.enqueue.MessageWriter;
import dev.tiller.queue.enqueue.SendAdmission;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.ProducerNameMetrics;
import dev.tiller.queue.runtime.ShardMetadata;
import dev.tiller.queue.runtime.ShardRuntime;
import dev.tiller.queue.topic.TopicExpander;
import dev.tiller.shard.TicketIssuer;

/** The parts of a shard that deal with producer sessions, over one session cache. */
public final class Producers {
  public final SessionHandler sessionHandler;
  public final SendHandler sendHandler;
  public final ProducerAdmin admin;
  public final SessionTrimmer trimmer;

  /** Creates the parts. */
  public Producers(
      ShardRuntime runtime,
      ShardMetadata metadata,
      Outbox outbox,
      MessageWriter writer,
      SendAdmission admission,
      TopicExpander topics) {
    SessionTable sessions = new SessionTable(runtime, metadata);
    int maxNameCount = runtime.sizes.maxNamedProducers();
    ProducerNameMetrics.Usage usage = runtime.metrics.producerNames.addShard(maxNameCount);
    runtime.addStopAction(() -> runtime.metrics.producerNames.removeShard(usage));
    NameLifecycle names = new NameLifecycle(metadata, maxNameCount, usage);
    TicketIssuer<Long> tickets = new TicketIssuer<>(runtime.loop, runtime.random);
    OpenSigner openSigner = new OpenSigner(metadata);
    trimmer = new SessionTrimmer(runtime, metadata, sessions);
    sessionHandler =
        new SessionHandler(
            runtime, metadata, sessions, trimmer, openSigner, names, outbox, tickets);
    sendHandler =
        new SendHandler(runtime, sessions, trimmer, openSigner, outbox, writer, admission, topics);
    admin = new ProducerAdmin(runtime, sessions, names, outbox, tickets);
  }
}
