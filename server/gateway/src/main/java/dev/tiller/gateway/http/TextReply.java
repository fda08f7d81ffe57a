package dev.tiller.gateway.http;

/** The result of a route that answers with text instead of JSON. */
public record TextReply(String contentType, String text) {}
