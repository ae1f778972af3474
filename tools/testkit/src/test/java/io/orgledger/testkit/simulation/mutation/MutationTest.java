package io.orgledger.testkit.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.swarm.Simulation;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Shows that the simulator fails, for the right reason, when a rule is removed from the code. */
class MutationTest {
  private static final int MAX_SEED = 5000;

  // Off by default, because each mutant is compiled and runs up to MAX_SEED seeds. Pass
  // -Dmutants=true after a change to a safety rule or a checker
  // (journal/decisions/testing/simulator.md).
  @ParameterizedTest(name = "{0}")
  @MethodSource("selectMutants")
  @EnabledIfSystemProperty(named = "mutants", matches = "true")
  @Execution(ExecutionMode.CONCURRENT)
  void catchesMutant(Mutant mutant, @TempDir Path outputDirectory) throws Exception {
    try (var loader = MutantClassLoader.compileMutant(mutant, outputDirectory)) {
      if (mutant.scenario() != null) {
        expectScenarioFailure(mutant, mutant.scenario(), loader);
      } else {
        expectSeedFailure(mutant, loader);
      }
    }
  }

  /** {@code -DmutantNames=REGEX} selects the mutants whose names have a match. */
  static List<Mutant> selectMutants() throws IOException {
    Pattern names = Pattern.compile(System.getProperty("mutantNames", ""));
    return Mutant.loadAll().stream().filter(mutant -> names.matcher(mutant.name()).find()).toList();
  }

  /** {@code scenario} is {@code Class#method}, optionally with one boolean in parentheses. */
  private static void expectScenarioFailure(Mutant mutant, String scenario, ClassLoader loader)
      throws ReflectiveOperationException {
    String[] classAndMethod = scenario.split("[#()]", -1);
    Class<?> testClass =
        loader.loadClass(SimulatedCluster.class.getPackageName() + "." + classAndMethod[0]);
    boolean hasArgument = classAndMethod.length > 2;
    Class<?>[] types = hasArgument ? new Class<?>[] {boolean.class} : new Class<?>[0];
    Object[] arguments =
        hasArgument ? new Object[] {Boolean.valueOf(classAndMethod[2])} : new Object[0];
    Method method = testClass.getDeclaredMethod(classAndMethod[1], types);
    Object test = ReflectionSupport.newInstance(testClass);

    assertThatThrownBy(() -> ReflectionSupport.invokeMethod(method, test, arguments))
        .message()
        .containsPattern(mutant.expectedFailure());
  }

  private static void expectSeedFailure(Mutant mutant, ClassLoader loader)
      throws ReflectiveOperationException {
    Set<String> otherFailures = new TreeSet<>();
    Method run =
        loader.loadClass(Simulation.class.getName()).getMethod("run", long.class, Consumer.class);
    for (long seed = 1; seed <= MAX_SEED; seed++) {
      if (Simulation.runsLedger(seed) != mutant.needsLedger()) {
        continue;
      }
      Object result = run.invoke(null, seed, null);
      if (result.getClass().getMethod("failure").invoke(result) instanceof Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        if (mutant.expectedFailure().matcher(message).find()) {
          System.out.printf("%s: caught by seed %d: %.120s%n", mutant, seed, message);
          return;
        }
        otherFailures.add(message.replaceAll("[0-9a-f]{16}|\\d{3,}|key-\\d+", "_"));
      }
    }
    fail(
        "no seed up to %d fails with \"%s\"; other failures: %s",
        MAX_SEED, mutant.expectedFailure(), otherFailures.stream().limit(5).toList());
  }

  /** Takes no compilation, so that every build notices an edit whose text has moved. */
  @Test
  void eachEditMatchesItsSource() throws IOException {
    for (Mutant mutant : Mutant.loadAll()) {
      assertThat(mutant.applyEdits()).as(mutant.name()).isNotEmpty();
    }
  }

  @Test
  void definesMutantForEachSafetyRuleAndEachMutantOfModel() throws IOException {
    List<String> names = Mutant.loadAll().stream().map(Mutant::name).toList();
    List<String> modelNames =
        Pattern.compile("MUTANT_[A-Z_]+")
            .matcher(Files.readString(Path.of("../../model/fencing.pml")))
            .results()
            .map(MatchResult::group)
            .toList();

    assertThat(modelNames)
        .isNotEmpty()
        .allMatch(modelName -> names.stream().anyMatch(name -> name.endsWith(modelName)));
    assertThat(IntStream.rangeClosed(1, 18))
        .allMatch(rule -> names.stream().anyMatch(name -> name.startsWith("rule" + rule + "/")));
  }
}
