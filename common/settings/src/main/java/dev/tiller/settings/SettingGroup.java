package dev.tiller.settings;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Declares a record component that is itself a record of settings. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface SettingGroup {
  /** The prefix of the group's setting names, such as {@code wal} in {@code wal.block-bytes}. */
  String value();
}
