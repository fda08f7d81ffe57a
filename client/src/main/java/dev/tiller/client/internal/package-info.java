/** The implementation of the client. It is not part of the API and may change in any release. */
package dev.tiller.client.internal;
