package io.orgledger.emulator.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

/** Converts between Unicode text and names that have one {@code char} per UTF-8 byte. */
public final class ObjectNames {
  private ObjectNames() {}

  public static String fromText(String text) {
    return new String(text.getBytes(UTF_8), ISO_8859_1);
  }

  public static String toText(String name) {
    return new String(name.getBytes(ISO_8859_1), UTF_8);
  }
}
