package dev.tiller.testsupport;

import dev.tiller.shard.Principal;
import java.util.function.BiPredicate;

/** A principal whose rights a predicate decides. */
public record TestPrincipal(String name, boolean broker, BiPredicate<Right, String> rights)
    implements Principal {
  /** A broker, which has every right. */
  public static final TestPrincipal BROKER =
      new TestPrincipal("broker", true, (right, queue) -> true);

  /** A client with every right. */
  public static final TestPrincipal ADMIN =
      new TestPrincipal("admin", false, (right, queue) -> true);

  @Override
  public String getName() {
    return name;
  }

  @Override
  public boolean isBroker() {
    return broker;
  }

  @Override
  public boolean hasRight(Right right, String queueName) {
    return rights.test(right, queueName);
  }
}
