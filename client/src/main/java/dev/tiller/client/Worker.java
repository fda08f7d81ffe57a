package dev.tiller.client;

/**
 * A running consumer of one or more queues. Closing it stops deliveries, returns messages whose
 * handlers have not started, and keeps renewing and committing the others until the timeout.
 */
public interface Worker extends GracefulCloseable {}
