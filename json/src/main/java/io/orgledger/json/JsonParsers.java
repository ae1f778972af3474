package io.orgledger.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Creates parsers for clients' documents. A Jackson factory retains up to 6,000 member names of
 * 50,000 characters each, so it is replaced after each MiB of input. Thread-safe.
 */
public final class JsonParsers {
  private static final int MAX_BYTES_PER_FACTORY = 1 << 20;

  private final int maxNumberLength;
  private final AtomicLong parsedBytes = new AtomicLong();
  private volatile JsonFactory factory;

  public JsonParsers(int maxNumberLength) {
    this.maxNumberLength = maxNumberLength;
    factory = JsonSyntax.newFactory(maxNumberLength);
  }

  public JsonParser createParser(byte[] json) throws IOException {
    return acquireFactory(json.length).createParser(json);
  }

  JsonParser createParser(String json) throws IOException {
    return acquireFactory(json.length()).createParser(json);
  }

  private JsonFactory acquireFactory(int inputLength) {
    JsonFactory current = factory;
    if (parsedBytes.addAndGet(inputLength) > MAX_BYTES_PER_FACTORY) {
      parsedBytes.set(0);
      factory = JsonSyntax.newFactory(maxNumberLength);
    }
    return current;
  }
}
