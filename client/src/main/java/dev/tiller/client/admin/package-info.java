/**
 * Administration of queues, producers, brokers and tokens. Start at {@link
 * dev.tiller.client.admin.AdminClient}.
 */
package dev.tiller.client.admin;
