<configuration>
  <appender name="text" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Control characters are replaced, so that user text cannot forge a log line. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0} %replace(%msg){'\p{Cc}', '?'}%n</pattern>
    </encoder>
  </appender>
  <appender name="json" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder class="ch.qos.logback.classic.encoder.JsonEncoder">
      <withSequenceNumber>false</withSequenceNumber>
      <withNanoseconds>false</withNanoseconds>
      <withContext>false</withContext>
      <withFormattedMessage>true</withFormattedMessage>
    </encoder>
  </appender>
  <!-- Suppresses the notice that one of the two appenders is unused. -->
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <logger name="io.netty" level="WARN"/>
  <!-- At DEBUG these log S3 requests with their credentials and bodies. -->
  <logger name="software.amazon.awssdk" level="WARN"/>
  <logger name="org.apache.hc" level="WARN"/>
  <!-- The audit log does not depend on TILLER_LOG_LEVEL. -->
  <logger name="dev.tiller.shard.AuditLog" level="INFO"/>
  <root level="${TILLER_LOG_LEVEL:-INFO}">
    <appender-ref ref="${TILLER_LOG_FORMAT:-text}"/>
  </root>
</configuration>
