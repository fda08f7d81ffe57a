<!-- Tests provoke failures on purpose, so they log only if TILLER_LOG_LEVEL is set. -->
<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0} %msg%n</pattern>
    </encoder>
  </appender>
  <!-- Reports the log of a broker process that crashed. -->
  <logger name="dev.tiller.localcluster" level="WARN"/>
  <root level="${TILLER_LOG_LEVEL:-OFF}">
    <appender-ref ref="console"/>
  </root>
</configuration>
