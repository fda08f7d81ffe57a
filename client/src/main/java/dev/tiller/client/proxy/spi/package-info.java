/** The values, callbacks and failures that a proxy exchanges with the client's internals. */
package dev.tiller.client.proxy.spi;
