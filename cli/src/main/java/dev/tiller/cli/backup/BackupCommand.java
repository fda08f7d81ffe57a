package dev.tiller.cli.backup;

import picocli.CommandLine.Command;

/** The {@code tiller backup} commands. */
@Command(
    name = "backup",
    description = "Create, list and verify backups. 'cluster init --restore-from' restores one.",
    subcommands = {CreateBackupCommand.class, ListBackupsCommand.class, VerifyBackupCommand.class})
public final class BackupCommand {
  private BackupCommand() {}
}
