package dev.tiller.verifier.verification;

import java.util.List;

/**
 * The result of verifying a run.
 *
 * @param lost saved messages and outputs that were never committed
 * @param duplicated commits of a message beyond the number of times that it was saved
 * @param reordered messages committed after a later message of the same source and key
 * @param stateMismatches state versions that were not read exactly once
 * @param violations descriptions of the first violations; empty if and only if the run is correct
 */
public record Verdict(
    long lost, long duplicated, long reordered, long stateMismatches, List<String> violations) {}
