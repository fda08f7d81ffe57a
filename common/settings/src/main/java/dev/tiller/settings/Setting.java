package dev.tiller.settings;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares a record component as a setting. Defaults, validation and the reference in {@code docs/}
 * all derive from this declaration. Values are written as an operator would, such as {@code 4 MiB}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Setting {
  /** The {@link #max} of a batch: a quarter of a frame, since it can exceed this by one request. */
  String MAX_BATCH_SIZE = "16 MiB";

  /**
   * The name within its {@link SettingGroup}. A duration ends in "-ms"; a size contains "bytes".
   */
  String name();

  /** The default, or with {@link #isComputed} its description. */
  String defaultValue();

  /** Whether the default depends on the machine, and is passed to {@link SettingDefaults}. */
  boolean isComputed() default false;

  /**
   * The lowest value that an operator may set: by default 1 KiB for a size, otherwise 1. A record's
   * constructor can accept lower ones, with which the simulator makes rare events frequent.
   */
  String min() default "";

  /** The highest value: by default 1 PiB, 366 days or a count of 10^9, if the type holds it. */
  String max() default "";

  /** Whether the manual lists the setting. Any release can rename or remove an internal one. */
  boolean isPublic() default false;

  /** Sentences in Markdown, with links relative to {@code docs/}. */
  String description();
}
