package io.orgledger.emulator.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;

/** The JSON encoding of the admin API. */
public final class AdminJson {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

  private AdminJson() {}

  public static byte[] encode(Object value) throws IOException {
    return MAPPER.writeValueAsBytes(value);
  }

  public static <T> T decode(byte[] json, Class<T> type) throws IOException {
    T value = MAPPER.readValue(json, type);
    if (value == null) {
      throw new IOException("expected a " + type.getSimpleName() + ", got null");
    }
    return value;
  }
}
