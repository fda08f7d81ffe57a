package dev.tiller.queue.migration;

import dev.tiller.queue.enqueue.MessageWriter;
import dev.tiller.queue.outbox.Outbox;
import dev.tiller.queue.runtime.ShardRuntime;

/** Converts the rows of earlier data formats that this release does not serve as they are. */
public final class Migrations {
  private Migrations() {}

  /** Starts the conversions on a leader that has recovered its outbox. */
  public static void startMigrations(
      ShardRuntime runtime, MessageWriter writer, Outbox outbox, LegacyDelayBarrier barrier) {
    new LegacyDelayMigration(runtime, writer, outbox)
        .startMigration(barrier::onLocalMigrationFinished);
    new LegacyBodyCleaner(runtime).startCleaning();
    new UnroutableRecordMover(runtime, writer, outbox).moveRecords();
  }
}
