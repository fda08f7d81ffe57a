package dev.tiller.spring;

import org.springframework.context.annotation.Bean;

/** Declares a listener whose class its bean method does not name. */
class UsesSeparateFactory {
  @Bean
  Runnable createTarget() {
    return new TillerListenerTest.DeclaredAsInterface().createTarget();
  }
}
