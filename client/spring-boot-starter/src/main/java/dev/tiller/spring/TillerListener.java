package dev.tiller.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Makes a {@code void} method of a bean the handler of a worker. Returning commits, and throwing
 * nacks. Its parameters, in any order, may be the {@link dev.tiller.client.ReceivedMessage}, the
 * {@link dev.tiller.client.Transaction}, and the body as {@code byte[]} or as a UTF-8 {@code
 * String}. Each attribute may contain {@code ${...}} placeholders.
 *
 * <pre>
 * &#64;TillerListener(value = "dispatch", concurrency = "64")
 * void bookTruck(String order, Transaction transaction) {
 *   transaction.send("billing", null, createInvoice(order));
 * }
 * </pre>
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface TillerListener {
  /** Returns the names of the queues. */
  String[] value();

  /** Returns how many calls may run at once, each for a different key. */
  String concurrency() default "1";

  /** Returns the lease duration, such as {@code 2m}, or nothing for each queue's setting. */
  String leaseDuration() default "";

  /** Returns {@link dev.tiller.client.WorkerBuilder#maxRunLength}, or nothing for its default. */
  String maxRunLength() default "";
}
