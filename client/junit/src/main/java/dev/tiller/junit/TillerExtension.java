package dev.tiller.junit;

import dev.tiller.client.TillerClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Injects parameters of the types {@link EmbeddedBroker} and {@link TillerClient}. Each test gets
 * an empty broker, unless a constructor or {@code @BeforeAll} method of its class takes such a
 * parameter: then the class's tests share that broker.
 *
 * <pre>
 * &#64;ExtendWith(TillerExtension.class)
 * class BillingTest {
 *   &#64;Test
 *   void billsOnce(TillerClient client) {
 *     client.getAdminClient().createQueue("billing", QueueOptions.DEFAULT).join();
 *   }
 * }
 * </pre>
 */
public final class TillerExtension implements ParameterResolver {
  private static final ExtensionContext.Namespace NAMESPACE =
      ExtensionContext.Namespace.create(TillerExtension.class);

  /** Before version 5.13, JUnit's store closes only a {@code CloseableResource}. */
  @SuppressWarnings("deprecation")
  private record BrokerResource(EmbeddedBroker broker)
      implements AutoCloseable, ExtensionContext.Store.CloseableResource {
    @Override
    public void close() {
      broker.close();
    }
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    Class<?> type = parameter.getParameter().getType();
    return type == EmbeddedBroker.class || type == TillerClient.class;
  }

  @Override
  public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
    EmbeddedBroker broker = getOrStartBroker(context.getStore(NAMESPACE));
    return parameter.getParameter().getType() == TillerClient.class ? broker.getClient() : broker;
  }

  /** The store closes the broker. Its {@code computeIfAbsent} does not exist in JUnit 5. */
  private static synchronized EmbeddedBroker getOrStartBroker(ExtensionContext.Store store) {
    BrokerResource resource = store.get(BrokerResource.class, BrokerResource.class);
    if (resource == null) {
      try {
        resource = new BrokerResource(EmbeddedBroker.start());
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      store.put(BrokerResource.class, resource);
    }
    return resource.broker();
  }
}
