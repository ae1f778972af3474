# UNTESTED: this image has never been built.
# From the repository root: docker build -f deploy/Dockerfile -t orgledger .
FROM maven:3.9-eclipse-temurin-17 AS build
WORKDIR /source
COPY . .
RUN mvn -B -q -Dquick -Dmaven.test.skip=true -pl cli -am package

FROM eclipse-temurin:17-jre
COPY --from=build /source/cli/target/orgledger /opt/orgledger
ENV PATH=/opt/orgledger:$PATH
# The class archive shortens the start. It is valid only for this JVM and these paths.
RUN orgledger create-class-archive
# The JVM's default is a quarter of the container's memory.
# With one core or a CPU limit of 1, also add -XX:TieredStopAtLevel=1 (docs/sizing.md).
ENV JAVA_OPTS=-XX:MaxRAMPercentage=50
USER 10001:10001
EXPOSE 7000 8080
# The launcher execs the JVM, so SIGTERM reaches it and starts the handoff.
ENTRYPOINT ["orgledger"]
CMD ["replica"]
