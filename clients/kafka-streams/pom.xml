<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.tidemark</groupId>
    <artifactId>tidemark-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../parent</relativePath>
  </parent>
  <artifactId>tidemark-kafka-streams-parent</artifactId>
  <packaging>pom</packaging>

  <modules>
    <module>../parent</module>
    <module>../java</module>
    <module>../harness</module>
    <module>store</module>
    <module>jar</module>
    <module>spring-example</module>
    <module>example</module>
  </modules>

  <properties>
    <!-- The library is always compiled against this. scripts/kafka-matrix runs it on the others. -->
    <kafka.version>4.4.0</kafka.version>
    <!-- For the modules, which are one folder deeper. -->
    <tidemark.root>${project.basedir}/../../..</tidemark.root>
  </properties>
</project>
