package dev.tiller.cli.broker;

import picocli.CommandLine.Command;

/** {@code tiller broker}. */
@Command(
    name = "broker",
    description = "Run and administer brokers.",
    subcommands = {
      RunCommand.class,
      SettingsCommand.class,
    })
public final class BrokerCommand {}
