package io.orgledger.api;

import org.jspecify.annotations.Nullable;

/**
 * Separates the entries, timers and outbox entries of a library, such as the ledger, from those of
 * the application on the same key. See {@link StateView#callInNamespace}.
 *
 * @param name up to 128 bytes of letters, digits and {@code ._-:}
 */
public record Namespace(String name) {
  /** Starts every qualified name. The application's own names and ids must not start with it. */
  public static final String QUALIFIER_PREFIX = "\0orgledger/";

  /** Validates {@code name}. */
  public Namespace {
    if (Operation.checkName(name).contains("/")) {
      throw new IllegalArgumentException("name must not contain /, got \"" + name + "\"");
    }
  }

  /** Returns the namespace of a qualified name, or null for a name of the application. */
  public static @Nullable Namespace findByQualifiedName(String qualifiedName) {
    int endIndex = qualifiedName.indexOf('/', QUALIFIER_PREFIX.length());
    return qualifiedName.startsWith(QUALIFIER_PREFIX) && endIndex >= 0
        ? new Namespace(qualifiedName.substring(QUALIFIER_PREFIX.length(), endIndex))
        : null;
  }

  /** Returns the form of an entry name or id that a {@link KeyVisitor} receives. */
  public String qualifyName(String localName) {
    return QUALIFIER_PREFIX + name + "/" + localName;
  }

  /** The inverse of {@link #qualifyName}. Returns null for a name outside this namespace. */
  public @Nullable String findLocalName(String qualifiedName) {
    String qualifier = qualifyName("");
    return qualifiedName.startsWith(qualifier) ? qualifiedName.substring(qualifier.length()) : null;
  }
}
