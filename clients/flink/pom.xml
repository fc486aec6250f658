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
    <flink.version>2.3.0</flink.version>
    <!-- The one that Flink ships. -->
    <slf4j.version>1.7.36</slf4j.version>
    <!-- For the modules, which are one folder deeper. -->
    <tidemark.root>${project.basedir}/../../..</tidemark.root>
    <!-- So that -Dtest can name a test of any one module. -->
    <surefire.failIfNoSpecifiedTests>false</surefire.failIfNoSpecifiedTests>
  </properties>
</project>
