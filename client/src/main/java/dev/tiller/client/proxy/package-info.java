/** The API for a process that acts for many callers, such as the HTTP gateway. */
package dev.tiller.client.proxy;
