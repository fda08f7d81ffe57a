package dev.tiller.cli.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.Graph;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.io.File;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;

class PackageCycleTest {
  private static final Pattern DEPENDENCY =
      Pattern.compile("dev\\.tiller\\.([\\w.]+)\\S* +-> dev\\.tiller\\.([\\w.]+)");

  @Test
  void packagesFormNoCycleBelowTheClientsPublicApi() {
    MutableGraph<String> dependencies = readDependencies("-verbose:package");
    assertThat(dependencies.nodes()).contains("raft", "queue.lease", "cli");

    // TillerClient returns AdminClient, whose results have a TillerException. ClientBuilder creates
    // the implementation, and Message checks its limits with it.
    for (String target : List.of("client.admin", "client.internal", "client.internal.assembly")) {
      assertThat(dependencies.removeEdge("client", target)).as(target).isTrue();
    }

    assertThat(findCycles(dependencies)).isEmpty();
  }

  @Test
  void replicationHasNoClassCycle() {
    Graph<String> dependencies = readDependencies("-verbose:class");
    List<String> classNames =
        dependencies.nodes().stream()
            .filter(name -> name.matches("replication\\.[A-Z].*"))
            .toList();

    assertThat(classNames).contains("replication.Replica");
    assertThat(findCycles(Graphs.inducedSubgraph(dependencies, classNames))).isEmpty();
  }

  private static Set<String> findCycles(Graph<String> dependencies) {
    Graph<String> reversed = Graphs.transpose(dependencies);
    Set<String> cycles = new TreeSet<>();
    for (String name : dependencies.nodes()) {
      Set<String> cycle = new TreeSet<>(Graphs.reachableNodes(dependencies, name));
      cycle.retainAll(Graphs.reachableNodes(reversed, name));
      if (cycle.size() > 1) {
        cycles.add(String.join(" ", cycle));
      }
    }
    return cycles;
  }

  /** A nested class counts as its top-level class. */
  private static MutableGraph<String> readDependencies(String levelOption) {
    List<String> arguments =
        new ArrayList<>(List.of(levelOption, "-filter:none", "-e", "dev\\.tiller\\..*"));
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (entry.matches(".*/(target/classes|tiller-[^/]*\\.jar)")) {
        arguments.add(entry);
      }
    }
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode =
        ToolProvider.findFirst("jdeps")
            .orElseThrow()
            .run(writer, writer, arguments.toArray(String[]::new));
    assertThat(exitCode).as(output::toString).isZero();
    MutableGraph<String> graph = GraphBuilder.directed().allowsSelfLoops(true).build();
    DEPENDENCY
        .matcher(output.toString())
        .results()
        .forEach(match -> graph.putEdge(match.group(1), match.group(2)));
    return graph;
  }
}
