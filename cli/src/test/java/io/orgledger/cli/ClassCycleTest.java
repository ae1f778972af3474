package io.orgledger.cli;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No source file of the modules above {@code core} depends on a file that depends on it. */
class ClassCycleTest {
  private static final SliceAssignment SOURCE_FILES =
      new SliceAssignment() {
        @Override
        public SliceIdentifier getIdentifierOf(JavaClass javaClass) {
          return javaClass.getPackageName().endsWith(".proto")
              ? SliceIdentifier.ignore()
              : SliceIdentifier.of(javaClass.getName().split("\\$", 2)[0]);
        }

        @Override
        public String getDescription() {
          return "source files that are not generated";
        }
      };

  @ParameterizedTest
  @ValueSource(strings = {"ledger", "json", "server", "backup"})
  void sourceFilesHaveNoDependencyCycle(String module) {
    slices()
        .assignedFrom(SOURCE_FILES)
        .should()
        .beFreeOfCycles()
        .check(
            new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("io.orgledger." + module));
  }
}
