<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>ledgerline</groupId>
  <artifactId>record-layer-test</artifactId>
  <version>0</version>
  <dependencies>
    <dependency>
      <groupId>org.foundationdb</groupId>
      <artifactId>fdb-record-layer-core</artifactId>
      <version>2.8.110.0</version>
    </dependency>
  </dependencies>
</project>
