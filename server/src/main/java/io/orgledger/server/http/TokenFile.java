package io.orgledger.server.http;

import io.orgledger.api.RejectedException;
import io.orgledger.internal.tcp.ClientAccess;
import io.orgledger.json.JsonFields;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@code --tokens-file}. The format is JSON, because a half-written file must be invalid: a
 * truncated line could lose its prefix and so permit more. No message quotes a token.
 */
final class TokenFile {
  private static final Map<String, Access> SCOPES_BY_NAME =
      Map.of(
          "ingest", Access.INGEST,
          "read", Access.READ,
          "write", Access.WRITE,
          "admin", Access.ADMIN,
          "metrics", Access.METRICS);

  private final Path path;
  private byte @Nullable [] parsedContent;

  TokenFile(Path path) {
    this.path = path;
  }

  /**
   * Returns a copy of {@code flagTokens} with the file's tokens, or null if the file has not
   * changed since the last successful call.
   *
   * @throws IllegalArgumentException if the file is unreadable or invalid
   */
  @Nullable TokenTable readIfChanged(TokenTable flagTokens) {
    try {
      byte[] content = Files.readAllBytes(path);
      if (Arrays.equals(content, parsedContent)) {
        return null;
      }
      TokenTable table = flagTokens.copyTable();
      List<JsonFields> entries = parseEntries(content);
      for (int index = 0; index < entries.size(); index++) {
        addEntry(table, entries.get(index), "tokens[" + index + "]");
      }
      parsedContent = content;
      return table;
    } catch (IOException e) {
      throw new IllegalArgumentException("--tokens-file " + path + " is unreadable: " + e, e);
    } catch (RejectedException | IllegalArgumentException e) {
      throw new IllegalArgumentException("--tokens-file " + path + ": " + e.getMessage(), e);
    }
  }

  private static List<JsonFields> parseEntries(byte[] content) {
    try {
      JsonFields document = JsonFields.parseObject(content).allowOnly("tokens");
      if (document.has("tokens")) {
        return document.getObjects("tokens");
      }
    } catch (RejectedException mayQuoteToken) {
      // Reported below.
    }
    throw new IllegalArgumentException("the file must be one JSON object {\"tokens\": [...]}");
  }

  private static void addEntry(TokenTable table, JsonFields entry, String label) {
    try {
      entry.allowOnly("name", "token", "scope", "org_prefix");
    } catch (RejectedException mayQuoteToken) {
      throw new IllegalArgumentException(
          label + " may have only the members name, token, scope and org_prefix");
    }
    String token = entry.getText("token").strip();
    ClientAccess.checkTokenStrength(label + ".token", token);
    Set<Access> scopes = EnumSet.noneOf(Access.class);
    for (String name : entry.getText("scope").strip().split("[\\s,]+", -1)) {
      Access scope = SCOPES_BY_NAME.get(name);
      if (scope == null) {
        throw new IllegalArgumentException(
            label + ".scope must list some of ingest, read, write, admin and metrics");
      }
      scopes.add(scope);
    }
    // An empty or null prefix, as from an unset template variable, would permit all organizations.
    String orgPrefix = entry.hasValue("org_prefix") ? entry.getIdentifier("org_prefix") : "";
    if (!table.addToken(token, new Grant(scopes, orgPrefix))) {
      throw new IllegalArgumentException(label + ".token equals another token");
    }
    if (scopes.contains(Access.ADMIN) && orgPrefix.isEmpty()) {
      table.addClientToken(token);
    }
  }
}
