<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tiller</groupId>
    <artifactId>tiller-parent</artifactId>
    <version>0.5.2</version>
    <relativePath>../..</relativePath>
  </parent>
  <artifactId>tiller-gateway</artifactId>
  <description>The HTTP API and the console.</description>

  <dependencies>
    <dependency>
      <groupId>dev.tiller</groupId>
      <artifactId>tiller-client-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.vertx</groupId>
      <artifactId>vertx-web</artifactId>
      <version>5.2.3</version>
    </dependency>
    <dependency>
      <groupId>org.webjars.npm</groupId>
      <artifactId>uplot</artifactId>
      <!-- StaticResources has this version in its resource path. -->
      <version>1.6.30</version>
    </dependency>
    <dependency>
      <groupId>dev.tiller</groupId>
      <artifactId>tiller-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
