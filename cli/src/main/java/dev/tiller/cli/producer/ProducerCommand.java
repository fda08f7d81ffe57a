package dev.tiller.cli.producer;

import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.DestructiveCommand;
import dev.tiller.cli.common.Table;
import dev.tiller.client.ErrorCode;
import dev.tiller.client.ProducerSession;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.admin.ProducerAdmin;
import dev.tiller.client.admin.ProducerInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller producer} commands. */
@Command(
    name = "producer",
    description = "Inspect, fence, delete and reset named producers.",
    subcommands = {
      ProducerCommand.ListCommand.class,
      ProducerCommand.ShowCommand.class,
      ProducerCommand.FenceCommand.class,
      ProducerCommand.DeleteCommand.class,
      ProducerCommand.ResetCommand.class
    })
public final class ProducerCommand {
  private ProducerCommand() {}

  private static Table createTable(List<ProducerInfo> producers) {
    Table table = new Table().addRow("PRODUCER", "OWNER", "EPOCH", "NEXT SEQUENCE", "LAST USED");
    producers.forEach(
        producer ->
            table.addRow(
                producer.name(),
                producer.owner(),
                producer.epoch(),
                producer.nextSequence(),
                producer.lastUsedAt()));
    return table;
  }

  private static String formatSession(String name, ProducerSession session) {
    return "Producer %s now has epoch %d and next sequence %d."
        .formatted(name, session.epoch(), session.nextSequence());
  }

  @Command(
      name = "list",
      aliases = "ls",
      description = "List producer names.",
      footer = "  tiller producer list --max 50000 --json")
  static final class ListCommand extends ClientCommand {
    @Option(
        names = {"-n", "--max"},
        paramLabel = "COUNT",
        description = "The most names to print. Default: 1000.")
    private int maxCount = 1000;

    @Override
    protected void runCommand(TillerClient client) {
      List<ProducerInfo> producers =
          client.getAdminClient().getProducerAdmin().listProducers(maxCount).join().stream()
              .sorted(Comparator.comparing(ProducerInfo::name))
              .toList();
      printResult(Map.of("producers", producers), createTable(producers));
      if (producers.size() == maxCount) {
        printNotice("There may be more names; raise --max to list them.");
      }
    }
  }

  @Command(
      name = "show",
      aliases = "get",
      description = "Show a producer's epoch and next sequence.",
      footer = "  tiller producer show billing-outbox")
  static final class ShowCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the producer.")
    private String name = "";

    @Override
    protected void runCommand(TillerClient client) {
      ProducerInfo producer =
          client.getAdminClient().getProducerAdmin().describeProducer(name).join();
      printResult(producer, createTable(List.of(producer)));
    }
  }

  @Command(
      name = "fence",
      description = "Start a new epoch, so that the running producer can no longer send.",
      footer = "  tiller producer fence billing-outbox")
  static final class FenceCommand extends DestructiveCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the producer.")
    private String name = "";

    @Override
    protected void runCommand(TillerClient client) {
      Optional<ProducerInfo> producer = describeIfPermitted(client);
      requireConfirmation(
          producer.isPresent()
              ? "Sends of producer "
                  + name
                  + " with epoch "
                  + producer.get().epoch()
                  + " will be refused."
              : "Sends of the running producer "
                  + name
                  + " will be refused, or the name will be created if it does not exist.");
      ProducerSession session;
      try {
        long previousEpoch = producer.map(ProducerInfo::epoch).orElse(0L);
        session = client.getLowLevelClient().openProducer(name, previousEpoch).join();
      } catch (CompletionException exception) {
        if (isPermissionDenied(exception) && producer.isPresent()) {
          throw new TillerException(
              ErrorCode.PERMISSION_DENIED,
              "fencing producer %s requires the token of its owner, %s, with the SEND right"
                  .formatted(name, producer.get().owner()));
        }
        throw exception;
      }
      printResult(session, formatSession(name, session));
      if (producer.isEmpty() && session.nextSequence() == 1) {
        printNotice("The name has stored no message, so this command may have created it.");
      }
    }

    /** Returns empty if the token lacks the READ right, which the name's owner does not need. */
    private Optional<ProducerInfo> describeIfPermitted(TillerClient client) {
      try {
        return Optional.of(
            client.getAdminClient().getProducerAdmin().describeProducer(name).join());
      } catch (CompletionException exception) {
        if (isPermissionDenied(exception)) {
          return Optional.empty();
        }
        throw exception;
      }
    }

    private static boolean isPermissionDenied(CompletionException exception) {
      return exception.getCause() instanceof TillerException cause
          && cause.getCode() == ErrorCode.PERMISSION_DENIED;
    }
  }

  @Command(
      name = "delete",
      description = "Delete a producer name and its sequence.",
      footer = "  tiller producer delete billing-outbox")
  static final class DeleteCommand extends DestructiveCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the producer.")
    private String name = "";

    @Override
    protected void runCommand(TillerClient client) {
      ProducerAdmin admin = client.getAdminClient().getProducerAdmin();
      ProducerInfo producer = admin.describeProducer(name).join();
      requireConfirmation(
          "Producer %s will forget its next sequence, %d. If it is then opened without a previous epoch, it starts at 1 and can store its old messages again."
              .formatted(name, producer.nextSequence()));
      admin.deleteProducer(name, producer.epoch()).join();
      printResult(Map.of("deleted", name), "Deleted producer " + name + ".");
    }
  }

  @Command(
      name = "reset",
      description =
          "Start a deleted producer name anew. Use the producer's own token, which becomes its owner.",
      footer = "  tiller producer reset billing-outbox --next-sequence 5001")
  static final class ResetCommand extends DestructiveCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the producer.")
    private String name = "";

    @Option(
        names = "--next-sequence",
        required = true,
        paramLabel = "N",
        description = "The first sequence that was not stored.")
    private long nextSequence;

    @Override
    protected void runCommand(TillerClient client) {
      requireConfirmation(
          "Producer %s will drop sequences below %d as duplicates, and store all others."
              .formatted(name, nextSequence));
      ProducerSession session = client.getLowLevelClient().resetProducer(name, nextSequence).join();
      printResult(session, formatSession(name, session));
    }
  }
}
