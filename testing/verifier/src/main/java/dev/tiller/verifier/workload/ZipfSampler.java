package dev.tiller.verifier.workload;

import java.util.random.RandomGenerator;

/**
 * Draws rank k of 1..n with probability proportional to k^-exponent, in constant memory. Immutable.
 *
 * <p>The method is rejection-inversion: a point is drawn under the continuous curve x^-exponent and
 * rounded to k. The curve is convex, so its area over [k - 0.5, k + 0.5] is at least k^-exponent,
 * and exactly that much of it is accepted.
 */
final class ZipfSampler {
  private static final double LOGARITHM_THRESHOLD = 1e-9;

  private final int count;
  private final double exponent;
  private final double minArea;
  private final double maxArea;

  ZipfSampler(int count, double exponent) {
    this.count = count;
    this.exponent = exponent;
    this.minArea = integrateTo(1.5) - 1;
    this.maxArea = integrateTo(count + 0.5);
  }

  /** Returns the rank minus 1. */
  int drawIndex(RandomGenerator random) {
    while (true) {
      double area = minArea + random.nextDouble() * (maxArea - minArea);
      int rank = (int) Math.max(1, Math.min(count, Math.round(invertIntegral(area))));
      if (area >= integrateTo(rank + 0.5) - Math.pow(rank, -exponent)) {
        return rank - 1;
      }
    }
  }

  private double integrateTo(double x) {
    double power = 1 - exponent;
    return Math.abs(power) < LOGARITHM_THRESHOLD ? Math.log(x) : (Math.pow(x, power) - 1) / power;
  }

  private double invertIntegral(double area) {
    double power = 1 - exponent;
    return Math.abs(power) < LOGARITHM_THRESHOLD
        ? Math.exp(area)
        : Math.pow(1 + area * power, 1 / power);
  }
}
