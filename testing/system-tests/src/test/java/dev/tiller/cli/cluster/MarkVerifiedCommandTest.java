package dev.tiller.cli.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.BrokerDescription;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class MarkVerifiedCommandTest {
  @Test
  void refusesABrokerThatAnswersAtTheAddressOfAnother() {
    BrokerDescription third =
        new BrokerDescription("cluster", 3, "broker-3:7400", "", 1, List.of());
    AdminClient admin =
        (AdminClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {AdminClient.class},
                (proxy, method, arguments) ->
                    completedFuture(
                        method.getName().equals("describeBroker")
                            ? third
                            : Map.of(2, "broker-2:7400", 3, "broker-3:7400")));
    MarkVerifiedCommand command = CommandLine.populateCommand(new MarkVerifiedCommand(), "2");

    assertThatThrownBy(() -> command.describeRequestedBroker(admin))
        .hasMessageContainingAll("broker-2:7400", "broker 3");
  }
}
