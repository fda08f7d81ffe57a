package dev.tiller.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.admin.TokenGrant;
import dev.tiller.client.admin.TokenInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenScenarioTest {
  @Test
  void listingReturnsEachTokenOfEveryPageOnce() {
    Pipeline pipeline = Pipeline.createPipelines().findFirst().orElseThrow();
    List<String> names = IntStream.range(0, 300).mapToObj("token%03d"::formatted).toList();
    List<TokenGrant> grants = List.of(new TokenGrant("", true, false, false));
    names.forEach(name -> pipeline.awaitResult(pipeline.getAdmin().createToken(name, grants)));

    assertThat(pipeline.awaitResult(pipeline.getAdmin().listTokens()))
        .map(TokenInfo::name)
        .isEqualTo(names);
  }
}
