package dev.tiller.audit;

import dev.tiller.client.LowLevelClient;
import java.util.Random;

/** The two interfaces to one cluster. A lease or an epoch from either is valid in both. */
record Interfaces(LowLevelClient javaClient, LowLevelClient httpClient) {
  /** Returns the HTTP client for a third of the calls. */
  LowLevelClient chooseClient(Random random) {
    return random.nextInt(3) == 0 ? httpClient : javaClient;
  }
}
