package io.orgledger.acceptance.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;

/** Reads the file of a {@link Recorder}. */
public final class History {
  /** Writes only a record's components, not the values that its getters derive. */
  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
          .addMixIn(Call.class, DerivedProperties.class)
          .build();

  @JsonIgnoreProperties({"kind", "version", "round", "errorCode", "outcome"})
  private interface DerivedProperties {}

  private History() {}

  /**
   * Passes the calls without an organization to {@code consumer}, and then those of each
   * organization. Only one group is parsed at a time, since trees take five times the memory of
   * text.
   */
  public static void readGroups(Path file, Consumer<List<Call>> consumer) throws IOException {
    Map<String, List<String>> linesByOrg = new TreeMap<>();
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        String org = MAPPER.readValue(line, Call.class).request().org();
        linesByOrg.computeIfAbsent(org, unused -> new ArrayList<>()).add(line);
      }
    }
    for (List<String> lines : linesByOrg.values()) {
      List<Call> calls = new ArrayList<>();
      for (String line : lines) {
        calls.add(MAPPER.readValue(line, Call.class));
      }
      consumer.accept(calls);
    }
  }
}
