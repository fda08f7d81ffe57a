package dev.tiller.verifier.load;

/**
 * A part's progress before its read-back, from which a new process can continue to drain the run.
 *
 * @param summary its effects exclude the read-back
 * @param createdKeys the addresses of the keys whose first state the part committed
 * @param drainCount how often the part has waited for the run to drain
 */
@SuppressWarnings("ArrayRecordComponent") // A list would box millions of addresses.
public record PartCheckpoint(PartSummary summary, long[] createdKeys, int drainCount) {}
