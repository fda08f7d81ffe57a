package dev.tiller.client.admin;

import java.time.Duration;

/**
 * The workers of a queue that have the same host, principal and way of receiving.
 *
 * @param host the IP address from which they connect
 * @param principal the name of their token
 * @param polling they call receive, as all HTTP workers do, instead of staying subscribed
 * @param count the subscribed workers or the waiting receives, and at least 1
 * @param sinceLastReceive zero while one is subscribed or waiting
 */
public record WorkerInfo(
    String host, String principal, boolean polling, int count, Duration sinceLastReceive) {}
