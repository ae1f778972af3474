package io.orgledger;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import io.orgledger.api.Cluster;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Quarantine;
import io.orgledger.api.ReplicaBuilder;
import io.orgledger.api.StoreReader;
import io.orgledger.api.StoreWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Checks the direction of dependencies, and that the protocol is deterministic. */
class ArchitectureTest {
  private static final String INTERNAL = "io.orgledger.internal.";
  private static final String API = "io.orgledger.api";

  /** The deterministic packages, each of which may use only those before it. */
  static final List<String> PROTOCOL_PACKAGES =
      List.of(
          "base",
          "network",
          "store",
          "time",
          "page",
          "tree",
          "requestid",
          "state",
          "due",
          "quarantine",
          "format1",
          "execution",
          "placement",
          "history",
          "stream",
          "log",
          "head",
          "peer",
          "health",
          "balance",
          "membership",
          "upgrade",
          "standby",
          "fsck",
          "routing",
          "key",
          "transfer",
          "engine");

  /** The packages with threads and sockets, which continue that order. */
  private static final List<String> ADAPTER_PACKAGES =
      List.of("tracing", "loop", "http", "s3", "azure", "bucket", "tcp", "direct", "embedded");

  private static final Set<String> NONDETERMINISTIC_MEMBERS =
      Set.of(
          "java.lang.System.nanoTime",
          "java.lang.System.currentTimeMillis",
          "java.lang.System.identityHashCode",
          "java.lang.Math.random",
          "java.lang.Object.wait",
          "java.time.Instant.now",
          "java.util.UUID.randomUUID",
          "io.orgledger.api.RequestId.random");
  private static final List<String> NONDETERMINISTIC_CLASS_PREFIXES =
      List.of(
          "java.lang.Thread.",
          "java.time.Clock",
          "java.util.Random",
          "java.util.SplittableRandom",
          "java.util.WeakHashMap",
          "java.util.concurrent.CompletableFuture",
          "java.util.concurrent.Executors",
          "java.util.concurrent.ForkJoinPool",
          "java.util.concurrent.ThreadLocalRandom",
          "java.util.concurrent.locks.",
          "java.security.SecureRandom",
          "java.net.",
          "java.nio.channels.",
          "java.nio.file.",
          "io.netty.",
          "io.vertx.",
          "software.amazon.");

  static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("/internal/proto/"))
          .importPackages("io.orgledger");

  @Test
  void internalPackagesDependInOneDirection() {
    List<String> order = new ArrayList<>(PROTOCOL_PACKAGES);
    order.addAll(ADAPTER_PACKAGES);
    assertThat(CLASSES.getPackage("io.orgledger.internal").getSubpackages())
        .filteredOn(javaPackage -> !javaPackage.getRelativeName().equals("proto"))
        .allMatch(javaPackage -> order.contains(javaPackage.getRelativeName()), "is in the order");
    for (int index = 1; index < order.size(); index++) {
      noClasses()
          .that(resideInAnyPackage(toPackageNames(order.subList(0, index))))
          .should()
          .dependOnClassesThat(resideInAPackage(INTERNAL + order.get(index)))
          .check(CLASSES);
    }
  }

  @Test
  void onlyExecutionAndAdaptersKnowPublicTypes() {
    noClasses()
        .that(resideInAnyPackage(toPackageNames(PROTOCOL_PACKAGES)))
        .and()
        .resideOutsideOfPackages(INTERNAL + "format1", INTERNAL + "execution")
        .should()
        .dependOnClassesThat(resideInAPackage(API))
        .check(CLASSES);
  }

  @Test
  void onlyFactoriesOfApiKnowImplementation() {
    noClasses()
        .that(resideInAPackage(API))
        .and(
            DescribedPredicate.not(
                belongToAnyOf(
                    Cluster.class,
                    HistoryReader.class,
                    Quarantine.class,
                    ReplicaBuilder.class,
                    InMemoryCluster.class,
                    StoreReader.class,
                    StoreWriter.class)))
        .should()
        .dependOnClassesThat(
            resideInAPackage(INTERNAL + ".")
                .and(DescribedPredicate.not(resideInAPackage(INTERNAL + "base"))))
        .check(CLASSES);
  }

  @Test
  void publicSignaturesNameNoInternalType() {
    List<JavaCodeUnit> signatures =
        CLASSES.getPackage(API).getClasses().stream()
            .flatMap(javaClass -> javaClass.getCodeUnits().stream())
            .filter(unit -> unit.getModifiers().contains(JavaModifier.PUBLIC))
            .toList();

    assertThat(signatures)
        .isNotEmpty()
        .allMatch(
            unit ->
                unit.getAllInvolvedRawTypes().stream()
                    .map(JavaClass::getName)
                    .noneMatch(name -> name.startsWith(INTERNAL)));
  }

  @Test
  void protocolUsesNoClockRandomSourceThreadOrSocket() {
    createDeterminismRule(PROTOCOL_PACKAGES).check(CLASSES);
  }

  @Test
  void determinismRuleRejectsAdapters() {
    assertThat(
            createDeterminismRule(ADAPTER_PACKAGES)
                .evaluate(CLASSES)
                .getFailureReport()
                .getDetails())
        .anyMatch(detail -> detail.contains("nanoTime"))
        .anyMatch(detail -> detail.contains("io.vertx"));
  }

  private static ArchRule createDeterminismRule(List<String> packages) {
    return noClasses()
        .that(resideInAnyPackage(toPackageNames(packages)))
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "is nondeterministic", ArchitectureTest::isNondeterministic));
  }

  private static boolean isNondeterministic(JavaAccess<?> access) {
    String member = access.getTargetOwner().getName() + "." + access.getName();
    return NONDETERMINISTIC_MEMBERS.contains(member)
        || NONDETERMINISTIC_CLASS_PREFIXES.stream().anyMatch(member::startsWith);
  }

  static String[] toPackageNames(List<String> relativeNames) {
    return relativeNames.stream().map(name -> INTERNAL + name).toArray(String[]::new);
  }
}
