/** Converts samples of counters, from several sources, to total rates per second. */
export class RateTracker {
  #previousSamples = new Map();

  /** Returns the rates by counter name. A source contributes from its second sample on. */
  computeRates(countersBySource) {
    const timeS = performance.now() / 1000;
    const rates = {};
    for (const [source, counters] of countersBySource) {
      const previous = this.#previousSamples.get(source);
      for (const [name, count] of previous ? Object.entries(counters) : []) {
        // A counter decreases when its broker restarts.
        const increase = Math.max(0, count - (previous.counters[name] ?? 0));
        rates[name] = (rates[name] ?? 0) + increase / (timeS - previous.timeS);
      }
      this.#previousSamples.set(source, { timeS, counters });
    }
    return rates;
  }
}

/** Interpolates a quantile from the cumulative buckets of `timerName`. It is null without events. */
export function estimateQuantileMs(rates, timerName, quantile) {
  const prefix = `${timerName}.le.`;
  const buckets = Object.keys(rates)
    .filter((name) => name.startsWith(prefix))
    .map((name) => ({ boundMs: Number(name.slice(prefix.length)), rate: rates[name] }))
    .sort((left, right) => left.boundMs - right.boundMs);
  const rank = rates[timerName] * quantile;
  if (!rank) {
    return null;
  }
  let lower = { boundMs: 0, rate: 0 };
  for (const upper of buckets) {
    if (upper.rate >= rank) {
      return lower.boundMs + ((upper.boundMs - lower.boundMs) * (rank - lower.rate)) / (upper.rate - lower.rate);
    }
    lower = upper;
  }
  return lower.boundMs;
}
