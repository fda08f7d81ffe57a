package dev.tiller.cli.token;

import dev.tiller.cli.common.ClientCommand;
import dev.tiller.cli.common.DestructiveCommand;
import dev.tiller.cli.common.Table;
import dev.tiller.client.TillerClient;
import dev.tiller.client.admin.AdminClient;
import dev.tiller.client.admin.TokenGrant;
import dev.tiller.client.admin.TokenInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tiller token} commands. */
@Command(
    name = "token",
    description = "Create, list, rotate and revoke access tokens.",
    subcommands = {
      TokenCommand.CreateCommand.class,
      TokenCommand.ListCommand.class,
      TokenCommand.RotateCommand.class,
      TokenCommand.RevokeCommand.class
    })
public final class TokenCommand {
  private record Created(String name, String secret) {}

  private TokenCommand() {}

  @Command(
      name = "create",
      description = {
        "Create a token and print its secret, which cannot be shown again.",
        "A right covers the queues whose names start with PREFIX. '' or '*' covers all."
      },
      footer = {
        "  tiller token create dispatcher --consume dispatch --send billing > token.txt",
        "  tiller token create on-call --admin '*'"
      })
  static final class CreateCommand extends ClientCommand {

    @Parameters(paramLabel = "NAME", description = "The name of the token.")
    private String name = "";

    @Option(
        names = "--read",
        paramLabel = "PREFIX",
        description =
            "Allow inspection only. On all queues, it also covers the cluster. Repeatable.")
    private List<String> readPrefixes = new ArrayList<>();

    @Option(
        names = "--send",
        paramLabel = "PREFIX",
        description = "Allow sends and outputs. Repeatable.")
    private List<String> sendPrefixes = new ArrayList<>();

    @Option(
        names = "--consume",
        paramLabel = "PREFIX",
        description = "Allow receiving, committing and reading state. Repeatable.")
    private List<String> consumePrefixes = new ArrayList<>();

    @Option(
        names = "--admin",
        paramLabel = "PREFIX",
        description =
            "Allow everything. On all queues, it also covers the cluster and its tokens. Repeatable.")
    private List<String> adminPrefixes = new ArrayList<>();

    @Override
    protected void runCommand(TillerClient client) {
      List<TokenGrant> grants =
          Stream.of(readPrefixes, sendPrefixes, consumePrefixes, adminPrefixes)
              .flatMap(List::stream)
              .distinct()
              .map(this::createGrant)
              .toList();
      if (grants.isEmpty()) {
        throw createUsageError("Give at least one of --read, --send, --consume and --admin");
      }
      String secret = client.getAdminClient().createToken(name, grants).join();
      printResult(new Created(name, secret), secret);
      printNotice("Created token " + name + ". Its secret cannot be shown again.");
    }

    private TokenGrant createGrant(String prefix) {
      return new TokenGrant(
          prefix.replaceFirst("\\*$", ""),
          sendPrefixes.contains(prefix),
          consumePrefixes.contains(prefix),
          adminPrefixes.contains(prefix),
          readPrefixes.contains(prefix));
    }
  }

  @Command(
      name = "list",
      aliases = "ls",
      description = "List the tokens and their rights.",
      footer = "  tiller token list")
  static final class ListCommand extends ClientCommand {
    @Override
    protected void runCommand(TillerClient client) {
      List<TokenInfo> tokens = client.getAdminClient().listTokens().join();
      Table table =
          new Table().addRow("NAME", "CREATED", "READ", "SEND", "CONSUME", "ADMIN", "SECRETS");
      for (TokenInfo token : tokens) {
        table.addRow(
            token.name(),
            token.createdAt(),
            formatPrefixes(token, TokenGrant::read),
            formatPrefixes(token, TokenGrant::send),
            formatPrefixes(token, TokenGrant::consume),
            formatPrefixes(token, TokenGrant::admin),
            token.rotating() ? 2 : 1);
      }
      printResult(Map.of("tokens", tokens), table);
    }

    private static String formatPrefixes(TokenInfo token, Predicate<TokenGrant> hasRight) {
      return token.grants().stream()
          .filter(hasRight)
          .map(grant -> grant.queuePrefix() + "*")
          .collect(Collectors.joining(","));
    }
  }

  @Command(
      name = "rotate",
      description = {
        "Give a token a second secret and print it.",
        "Both are valid until the rotation is finished or cancelled."
      },
      footer = {
        "  tiller token rotate dispatcher > token.txt",
        "  tiller token rotate dispatcher --finish"
      })
  static final class RotateCommand extends DestructiveCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the token.")
    private String name = "";

    @Option(names = "--finish", description = "Revoke the older secret.")
    private boolean finish;

    @Option(names = "--cancel", description = "Revoke the newer secret.")
    private boolean cancel;

    @Override
    protected void runCommand(TillerClient client) {
      AdminClient admin = client.getAdminClient();
      if (finish && cancel) {
        throw createUsageError("--finish and --cancel are mutually exclusive");
      }
      if (finish || cancel) {
        String age = finish ? "older" : "newer";
        requireConfirmation(
            "Every client that uses the %s secret of token %s will be refused."
                .formatted(age, name));
        boolean wasRotating =
            admin.listTokens().join().stream()
                .anyMatch(token -> token.name().equals(name) && token.rotating());
        // Without a second secret, this still confirms an earlier revocation.
        (finish ? admin.finishTokenRotation(name) : admin.cancelTokenRotation(name)).join();
        printResult(
            Map.of("name", name, "rotating", false),
            wasRotating
                ? "Revoked the %s secret of token %s.".formatted(age, name)
                : "Token %s had only one secret, which stays valid.".formatted(name));
      } else {
        String secret = admin.rotateToken(name).join();
        printResult(new Created(name, secret), secret);
        printNotice(
            "Once all clients have this secret, run: tiller token rotate " + name + " --finish");
      }
    }
  }

  @Command(
      name = "revoke",
      description = "Revoke a token.",
      footer = "  tiller token revoke dispatcher")
  static final class RevokeCommand extends DestructiveCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the token.")
    private String name = "";

    @Override
    protected void runCommand(TillerClient client) {
      requireConfirmation("Every client that uses token " + name + " will be refused.");
      client.getAdminClient().revokeToken(name).join();
      printResult(Map.of("revoked", name), "Revoked token " + name + ".");
    }
  }
}
