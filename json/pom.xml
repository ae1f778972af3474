<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.orgledger</groupId>
    <artifactId>orgledger-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>orgledger-json</artifactId>
  <properties>
    <plain.install.phase>none</plain.install.phase>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.orgledger</groupId>
      <artifactId>orgledger-ledger</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>
