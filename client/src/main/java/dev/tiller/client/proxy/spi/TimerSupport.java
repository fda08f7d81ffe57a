package dev.tiller.client.proxy.spi;

/** Whether the caller for which a proxy receives can tell a timer from an ordinary message. */
public enum TimerSupport {
  SUPPORTED,

  /** The receive fails when it reaches a timer. */
  UNSUPPORTED,

  /**
   * A Python or TypeScript worker of release 0.3 or 0.4, whose requests are identical although only
   * the latter knows timers. It gets them until feature level 5.
   */
  UNKNOWN
}
