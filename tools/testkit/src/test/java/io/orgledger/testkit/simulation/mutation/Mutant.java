package io.orgledger.testkit.simulation.mutation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Edits of the production source that remove one rule; mutants.txt describes the syntax.
 *
 * @param expectedFailure matches the message of the check that must catch the mutant
 * @param scenario the test that must fail, as {@code Class#method}; null if a seed must fail
 */
record Mutant(String name, Pattern expectedFailure, @Nullable String scenario, List<Edit> edits) {
  private static final Path DEFINITIONS = Path.of("src/test/resources/mutants.txt");
  private static final Path CORE_ROOT = Path.of("../../core/src/main/java/io/orgledger/internal");
  private static final Path LEDGER_ROOT = Path.of("../../ledger/src/main/java/io/orgledger");
  private static final Path CLIENT_ROOT = Path.of("../../client/src/main/java/io/orgledger");
  private static final String CLIENT_PREFIX = "client/";
  private static final String LEDGER_PREFIX = "ledger/";
  private static final Pattern HEADER =
      Pattern.compile("(\\S+)\\nexpect: (.+)\\n(?:invariant: (.+)\\n)?(?:scenario: (.+)\\n)?");
  private static final Pattern EDIT =
      Pattern.compile("file: (.+)\\n((?:- .*\\n)+)((?:\\+ .*\\n)*)");

  private static final Edit DISABLE_INVARIANTS =
      new Edit("base/Invariants.java", "if (!condition)", "if (false)");

  record Edit(String file, String search, String replacement) {}

  static List<Mutant> loadAll() throws IOException {
    String text = Files.readString(DEFINITIONS).replaceAll("(?m)^#.*\\R", "");
    List<Mutant> mutants = new ArrayList<>();
    for (String section : text.strip().split("(?m)^mutant: ")) {
      Matcher header = HEADER.matcher(section);
      if (header.lookingAt()) {
        List<Edit> edits =
            EDIT.matcher(section + "\n")
                .results()
                .map(e -> new Edit(e.group(1), stripMarks(e.group(2)), stripMarks(e.group(3))))
                .toList();
        String name = header.group(1);
        if (!EDIT.matcher(section.substring(header.end()) + "\n").replaceAll("").isBlank()) {
          throw new IOException("mutant " + name + " has a line that belongs to no edit");
        }
        if (header.group(3) != null) {
          mutants.add(
              new Mutant(
                  name + " (invariant)", Pattern.compile(header.group(3)), header.group(4), edits));
          edits = Stream.concat(edits.stream(), Stream.of(DISABLE_INVARIANTS)).toList();
        }
        mutants.add(new Mutant(name, Pattern.compile(header.group(2)), header.group(4), edits));
      } else if (!section.isEmpty()) {
        throw new IOException(DEFINITIONS + " has a malformed section: " + section);
      }
    }
    return mutants;
  }

  private static Path resolveSource(String file) {
    if (file.startsWith(CLIENT_PREFIX)) {
      return CLIENT_ROOT.resolve(file);
    }
    return (file.startsWith(LEDGER_PREFIX) ? LEDGER_ROOT : CORE_ROOT).resolve(file);
  }

  private static String stripMarks(String lines) {
    return lines.replaceAll("(?m)^[-+] ", "");
  }

  /** Returns whether the checks of the ledger's history must catch this mutant. */
  boolean needsLedger() {
    return name.startsWith(LEDGER_PREFIX);
  }

  /** Returns the edited sources, by their paths in the definition. */
  Map<String, String> applyEdits() throws IOException {
    Map<String, String> sources = new LinkedHashMap<>();
    for (Edit edit : edits) {
      String source =
          sources.containsKey(edit.file)
              ? sources.get(edit.file)
              : Files.readString(resolveSource(edit.file));
      // White space is ignored, so that reformatting the source does not break a definition.
      Pattern search =
          Pattern.compile(
              edit.search
                  .replaceAll("\\s", "")
                  .chars()
                  .mapToObj(character -> Pattern.quote(Character.toString(character)))
                  .collect(Collectors.joining("\\s*")));
      long matchCount = search.matcher(source).results().count();
      if (matchCount != 1) {
        throw new IOException(
            "mutant %s: expected one match in %s, found %d; update %s for: %s"
                .formatted(name, edit.file, matchCount, DEFINITIONS, edit.search));
      }
      sources.put(
          edit.file,
          search.matcher(source).replaceFirst(Matcher.quoteReplacement(edit.replacement)));
    }
    return sources;
  }

  @Override
  public String toString() {
    return name;
  }
}
