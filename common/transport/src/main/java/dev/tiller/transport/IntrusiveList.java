package dev.tiller.transport;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A linked list whose elements hold their own links, so that removal needs no search or hashing.
 */
public final class IntrusiveList<T extends IntrusiveList.Node<T>> {
  /** An element, which belongs to at most one list. */
  public abstract static class Node<T extends Node<T>> {
    @Nullable T previous;
    @Nullable T next;
    boolean linked;
  }

  private @Nullable T first;
  private @Nullable T last;
  private int size;

  public void addLast(T node) {
    node.linked = true;
    node.previous = last;
    if (last == null) {
      first = node;
    } else {
      last.next = node;
    }
    last = node;
    size++;
  }

  /** Does nothing if {@code node} is in no list. */
  public void remove(T node) {
    if (!node.linked) {
      return;
    }
    if (node.previous == null) {
      first = node.next;
    } else {
      node.previous.next = node.next;
    }
    if (node.next == null) {
      last = node.previous;
    } else {
      node.next.previous = node.previous;
    }
    node.previous = null;
    node.next = null;
    node.linked = false;
    size--;
  }

  public void clear() {
    while (first != null) {
      remove(first);
    }
  }

  public @Nullable T peekFirst() {
    return first;
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** The list must not change until the stream is consumed. */
  public Stream<T> stream() {
    return Stream.iterate(first, Objects::nonNull, node -> node.next);
  }
}
