<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.tidemark</groupId>
    <artifactId>tidemark-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../parent</relativePath>
  </parent>
  <artifactId>tidemark-flink-parent</artifactId>
  <packaging>pom</packaging>

  <modules>
    <module>../parent</module>
    <module>../java</module>
    <module>../harness</module>
    <module>backend</module>
    <module>jar</module>
    <module>example</module>
  </modules>

  <properties>
    <!-- Flink's runtime, which the backend extends. The jar also runs on older ones. -->
    <flink.version>2.3.1</flink.version>
    <!-- Its other libraries and its test suites, which only tests and the example use. -->
    <flink.libraries.version>2.3.0</flink.libraries.version>
    <!-- Each module's folder, beside java/, of what is written for one line of Flink. -->
    <flink.sources>flink-2</flink.sources>
    <!-- The one that Flink ships. -->
    <slf4j.version>1.7.36</slf4j.version>
    <!-- For the modules, which are one folder deeper. -->
    <tidemark.root>${project.basedir}/../../..</tidemark.root>
  </properties>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-compile</id>
            <configuration>
              <compileSourceRoots>
                <root>${project.basedir}/src/main/java</root>
                <root>${project.basedir}/src/main/${flink.sources}</root>
              </compileSourceRoots>
            </configuration>
          </execution>
          <execution>
            <id>default-testCompile</id>
            <configuration>
              <compileSourceRoots>
                <root>${project.basedir}/src/test/java</root>
                <root>${project.basedir}/src/test/${flink.sources}</root>
              </compileSourceRoots>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <configuration>
          <java>
            <includes>
              <include>src/**/*.java</include>
            </includes>
          </java>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <!-- The jar for Flink 1.20, which has sync state only. -->
      <id>flink-1.20</id>
      <properties>
        <flink.version>1.20.5</flink.version>
        <flink.libraries.version>1.20.3</flink.libraries.version>
        <flink.sources>flink-1.20</flink.sources>
      </properties>
      <build>
        <directory>${project.basedir}/${tidemark.target}-1.20</directory>
        <finalName>${project.artifactId}-1.20-${project.version}</finalName>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <excludes>
                <exclude>**/async/**</exclude>
                <exclude>**/AsyncKeyedBackend*</exclude>
              </excludes>
              <testExcludes>
                <exclude>**/*Async*</exclude>
                <!-- These use async state too, or checkpoints that Flink 2 wrote. -->
                <exclude>**/CanonicalSavepointTest*</exclude>
                <exclude>**/LargeRowsTest*</exclude>
                <exclude>**/LongMapKeysTest*</exclude>
                <exclude>**/ReleasedStateTest*</exclude>
                <exclude>**/SettingsTest*</exclude>
                <!-- That API's functions differ in 1.20. -->
                <exclude>**/StateProcessorTest*</exclude>
              </testExcludes>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
