<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.orgledger</groupId>
    <artifactId>orgledger-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>orgledger-client</artifactId>
  <dependencies>
    <dependency>
      <groupId>io.orgledger</groupId>
      <artifactId>orgledger-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.orgledger</groupId>
      <artifactId>orgledger-harness</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
