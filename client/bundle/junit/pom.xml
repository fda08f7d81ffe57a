<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tiller</groupId>
    <artifactId>tiller-bundle</artifactId>
    <version>0.5.2</version>
  </parent>
  <artifactId>tiller-junit</artifactId>
  <description>A JUnit extension that runs a broker in the test's JVM.</description>

  <dependencies>
    <dependency>
      <groupId>dev.tiller</groupId>
      <artifactId>tiller-junit-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tiller</groupId>
      <artifactId>tiller-client</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <configuration>
          <filters combine.children="append">
            <!-- tiller-client has these packages, relocated in the same way. -->
            <filter>
              <artifact>*:*</artifact>
              <excludes>
                <exclude>com/google/protobuf/**</exclude>
                <exclude>dev/tiller/client/**</exclude>
                <exclude>dev/tiller/protocol/**</exclude>
                <exclude>dev/tiller/transport/**</exclude>
                <exclude>io/netty/**</exclude>
              </excludes>
            </filter>
          </filters>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
