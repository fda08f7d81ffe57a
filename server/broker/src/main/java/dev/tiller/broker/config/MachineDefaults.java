package dev.tiller.broker.config;

import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.Map;

/** The defaults that follow a machine's cores and heap. */
record MachineDefaults(int coreCount, long heapBytes) {
  /** All loops share one log flusher and one checkpoint writer. */
  private static final int MAX_LOOP_COUNT = 16;

  /** Each loop has its own part of the memory for queues. */
  private static final long MIN_HEAP_BYTES_PER_LOOP = 256L << 20;

  private static final int SMALL_HEAP_LOOP_COUNT = 4;

  static MachineDefaults forThisProcess() {
    Runtime runtime = Runtime.getRuntime();
    return new MachineDefaults(runtime.availableProcessors(), runtime.maxMemory());
  }

  /** Returns {@code overrides} with one loop per core, unless they set the loop count. */
  Map<String, String> addDefaults(Map<String, String> overrides) {
    int maxLoopCount =
        Ints.constrainToRange(
            Ints.saturatedCast(heapBytes / MIN_HEAP_BYTES_PER_LOOP),
            SMALL_HEAP_LOOP_COUNT,
            MAX_LOOP_COUNT);
    Map<String, String> values = new HashMap<>(overrides);
    values.putIfAbsent("loop-count", Integer.toString(Math.min(coreCount, maxLoopCount)));
    return values;
  }
}
