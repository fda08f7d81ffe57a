package dev.tiller.queue;

public record QueueServiceSettings() {
  public static final QueueServiceSettings DEFAULT = new QueueServiceSettings();
}
