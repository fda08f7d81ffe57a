package dev.tiller.controller.service;

import dev.tiller.controller.RefusalException;
import dev.tiller.protocol.Limits;
import dev.tiller.protocol.Validation;
import dev.tiller.protocol.wire.QueueSettings;
import dev.tiller.protocol.wire.SqsSettings;

/** Changes {@link QueueSettings#getSqs}. */
final class SqsSettingsEditor {
  private SqsSettingsEditor() {}

  /** Applies {@code changes}. Defaults are not stored, so that equal settings have one form. */
  static void mergeSettings(QueueSettings.Builder settings, SqsSettings changes) {
    checkRange("delay_s", changes.getDelayS(), Limits.MAX_SQS_DELAY_S);
    checkRange("receive_wait_s", changes.getReceiveWaitS(), Limits.MAX_SQS_WAIT_S);
    checkRange("max_message_bytes", changes.getMaxMessageBytes(), Limits.MAX_BODY_BYTES);
    SqsSettings.Builder merged = settings.getSqs().toBuilder();
    changes
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (value.equals(field.getDefaultValue())) {
                merged.clearField(field);
              } else {
                merged.setField(field, value);
              }
            });
    if (merged.getAllFields().isEmpty()) {
      settings.clearSqs();
    } else {
      settings.setSqs(merged);
    }
  }

  private static void checkRange(String parameter, int unsignedValue, int max) {
    RefusalException.throwIfPresent(
        Validation.checkRange(parameter, Integer.toUnsignedLong(unsignedValue), 0, max));
  }
}
