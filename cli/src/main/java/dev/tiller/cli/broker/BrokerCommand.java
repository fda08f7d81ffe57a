package dev.tiller.cli.broker;

import dev.tiller.cli.cluster.DrainBrokerCommand;
import dev.tiller.cli.cluster.MarkVerifiedCommand;
import dev.tiller.cli.cluster.RemoveBrokerCommand;
import picocli.CommandLine.Command;

/** {@code tiller broker}. */
@Command(
    name = "broker",
    description = "Run and administer brokers.",
    subcommands = {
      RunCommand.class,
      SettingsCommand.class,
      DrainBrokerCommand.class,
      RemoveBrokerCommand.class,
      MarkVerifiedCommand.class,
    })
public final class BrokerCommand {}
