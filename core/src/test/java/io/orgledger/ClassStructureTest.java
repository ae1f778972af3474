package io.orgledger;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.store.ObjectFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks that each class of the protocol can be understood, and built, without its callers. */
class ClassStructureTest {
  private static final int MAX_EXPOSED_COLLABORATOR_COUNT = 2;

  private static final JavaClasses CHECKED_CLASSES =
      ArchitectureTest.CLASSES.that(
          resideInAnyPackage(ArchitectureTest.toPackageNames(ArchitectureTest.PROTOCOL_PACKAGES)));

  private static final ArchRule NO_CLASS_CYCLES =
      slices()
          .assignedFrom(
              new SliceAssignment() {
                @Override
                public SliceIdentifier getIdentifierOf(JavaClass javaClass) {
                  return SliceIdentifier.of(getTopLevelName(javaClass));
                }

                @Override
                public String getDescription() {
                  return "top-level classes";
                }
              })
          .should()
          .beFreeOfCycles();

  @Test
  void classesHaveNoDependencyCycle() {
    NO_CLASS_CYCLES.check(CHECKED_CLASSES);
    NO_CLASS_CYCLES.check(
        ArchitectureTest.CLASSES.that(resideInAnyPackage("io.orgledger.internal.direct")));
  }

  @Test
  void noClassIsAContainerOfCollaborators() {
    assertThat(findCollaboratorContainers(CHECKED_CLASSES)).isEmpty();
  }

  @Test
  void cycleRuleRejectsMutualDependency() {
    JavaClasses classes =
        new ClassFileImporter().importClasses(CyclicParent.class, CyclicChild.class);

    assertThat(NO_CLASS_CYCLES.evaluate(classes).getFailureReport().toString())
        .contains("Cycle detected", "CyclicParent", "CyclicChild");
  }

  @Test
  void containerRuleRejectsThreeExposedCollaborators() {
    JavaClasses classes =
        new ClassFileImporter()
            .importClasses(FieldContainer.class, GetterContainer.class, CollaboratorUser.class);

    assertThat(findCollaboratorContainers(classes))
        .containsExactlyInAnyOrder("FieldContainer", "GetterContainer");
  }

  @Test
  void oneClassEncodesRootsAndOneEncodesHeads() {
    assertThat(findEncoders(ObjectFormat.ROOT)).containsExactly("RootRegister");
    assertThat(findEncoders(ObjectFormat.HEAD)).containsExactly("HeadStore");
  }

  /** Returns the classes with a method that reads the constant {@code format} and encodes. */
  private static List<String> findEncoders(ObjectFormat format) {
    JavaField constant = ArchitectureTest.CLASSES.get(ObjectFormat.class).getField(format.name());
    return constant.getAccessesToSelf().stream()
        .map(JavaAccess::getOrigin)
        .filter(
            method ->
                method.getMethodCallsFromSelf().stream()
                    .anyMatch(
                        call ->
                            call.getTargetOwner().isEquivalentTo(ObjectFormat.class)
                                && List.of("encode", "beginFrame").contains(call.getName())))
        .map(method -> method.getOwner().getSimpleName())
        .distinct()
        .toList();
  }

  private static List<String> findCollaboratorContainers(JavaClasses classes) {
    return classes.stream()
        .filter(javaClass -> !javaClass.getModifiers().contains(JavaModifier.PRIVATE))
        .filter(
            javaClass ->
                javaClass.getFields().stream()
                        .filter(ClassStructureTest::isExposedCollaborator)
                        .count()
                    > MAX_EXPOSED_COLLABORATOR_COUNT)
        .map(JavaClass::getSimpleName)
        .toList();
  }

  /** A collaborator is a fixed reference to an object of this project that is not a plain value. */
  private static boolean isExposedCollaborator(JavaField field) {
    JavaClass type = field.getRawType();
    boolean isCollaborator =
        field.getModifiers().contains(JavaModifier.FINAL)
            && !field.getModifiers().contains(JavaModifier.STATIC)
            && type.getPackageName().startsWith("io.orgledger")
            && !type.getPackageName().endsWith(".proto")
            && !type.isRecord()
            && !type.isEnum();
    boolean hasGetter =
        field.getAccessesToSelf().stream()
            .map(JavaAccess::getOrigin)
            .anyMatch(
                method ->
                    !method.getModifiers().contains(JavaModifier.PRIVATE)
                        && method.getRawReturnType().equals(type)
                        && method.getRawParameterTypes().isEmpty());
    return isCollaborator && (hasGetter || !field.getModifiers().contains(JavaModifier.PRIVATE));
  }

  private static String getTopLevelName(JavaClass javaClass) {
    return javaClass
        .getEnclosingClass()
        .map(ClassStructureTest::getTopLevelName)
        .orElse(javaClass.getName());
  }

  static final class FieldContainer {
    final Metrics first = new Metrics();
    final Metrics second = new Metrics();
    final Metrics third = new Metrics();
  }

  record GetterContainer(Metrics first, Metrics second, Metrics third) {}

  /** Has three collaborators, and exposes as many as the rule allows. */
  static final class CollaboratorUser {
    final Metrics first = new Metrics();
    final Metrics second = new Metrics();
    private final Metrics third = new Metrics();

    void countCall() {
      third.getCounter("calls_total").increment();
    }
  }
}
