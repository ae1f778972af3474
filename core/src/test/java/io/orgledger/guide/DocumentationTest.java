package io.orgledger.guide;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the references between documents and source files resolve. */
class DocumentationTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final Set<String> SKIPPED_DIRECTORIES = Set.of(".git", "target");

  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):\\s]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");
  private static final Pattern SOURCE_NAME =
      Pattern.compile(".*\\.(java|proto|pml|sh|xml|yaml|properties)|orgledger|run|Dockerfile");
  private static final Pattern DOCUMENT_PATH =
      Pattern.compile("(?<![\\w/])((?:[\\w-]+/)+[\\w.-]+\\.md)");
  private static final Pattern CLASS_OR_METHOD =
      Pattern.compile("`((?:[A-Z][a-z0-9]+)+(?:\\.\\w+)?)`");

  private static final List<Path> FILES = new ArrayList<>();

  @BeforeAll
  static void listFiles() throws IOException {
    Files.walkFileTree(
        ROOT,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            return SKIPPED_DIRECTORIES.contains(getName(directory))
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            FILES.add(file);
            return FileVisitResult.CONTINUE;
          }
        });
  }

  @Test
  void resolvesRelativeLinksAndAnchors() {
    assertResolved(
        FILES.stream()
            .filter(file -> getName(file).endsWith(".md"))
            .flatMap(
                page ->
                    findMatches(RELATIVE_LINK, readProse(page))
                        .map(link -> new Reference(page, link, resolvesLink(page, link)))));
  }

  /** A merge can keep both versions of an edited row, which then begin with the same text. */
  @Test
  void listsEachChangeOnce() throws IOException {
    int prefixLength = 60;
    assertThat(
            Files.readAllLines(ROOT.resolve("CHANGELOG.md")).stream()
                .filter(line -> line.startsWith("| ") && line.length() > prefixLength)
                .map(row -> row.substring(0, prefixLength)))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Test
  void resolvesDocumentsThatSourceFilesName() {
    assertResolved(
        FILES.stream()
            .filter(file -> SOURCE_NAME.matcher(getName(file)).matches())
            .flatMap(
                source ->
                    findMatches(DOCUMENT_PATH, readText(source))
                        .map(
                            path ->
                                new Reference(source, path, Files.exists(ROOT.resolve(path))))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"docs/architecture.md", "docs/protocol.md"})
  void namesExistingClassesAndMethods(String pagePath) {
    Path page = ROOT.resolve(pagePath);
    Map<String, List<Path>> filesByName =
        FILES.stream().collect(groupingBy(DocumentationTest::getName));

    assertResolved(
        findMatches(CLASS_OR_METHOD, readProse(page))
            .filter(name -> !name.equals("Date"))
            .map(name -> new Reference(page, name, resolvesClassOrMethod(name, filesByName))));
  }

  private record Reference(Path file, String target, boolean isResolved) {}

  private static void assertResolved(Stream<Reference> stream) {
    List<Reference> references = stream.toList();

    assertThat(references).isNotEmpty();
    assertThat(references)
        .filteredOn(reference -> !reference.isResolved())
        .map(reference -> ROOT.relativize(reference.file()) + ": " + reference.target())
        .as("unresolved references")
        .isEmpty();
  }

  private static boolean resolvesLink(Path page, String link) {
    String[] pathAndAnchor = link.split("#", 2);
    Path target = pathAndAnchor[0].isEmpty() ? page : page.resolveSibling(pathAndAnchor[0]);
    return Files.exists(target)
        && (pathAndAnchor.length == 1 || findAnchors(target).contains(pathAndAnchor[1]));
  }

  private static boolean resolvesClassOrMethod(String name, Map<String, List<Path>> filesByName) {
    String[] classAndMethod = name.split("\\.");
    return filesByName.getOrDefault(classAndMethod[0] + ".java", List.of()).stream()
        .anyMatch(
            file ->
                classAndMethod.length == 1
                    || readText(file).contains(" " + classAndMethod[1] + "("));
  }

  /** Derives each heading's anchor as GitHub does. */
  private static Set<String> findAnchors(Path page) {
    return findMatches(HEADING, readProse(page))
        .map(heading -> heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", ""))
        .map(heading -> heading.replace(' ', '-'))
        .collect(toSet());
  }

  private static Stream<String> findMatches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1));
  }

  private static String readProse(Path page) {
    return CODE_BLOCK.matcher(readText(page)).replaceAll("");
  }

  private static String readText(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String getName(Path file) {
    return file.getFileName().toString();
  }
}
