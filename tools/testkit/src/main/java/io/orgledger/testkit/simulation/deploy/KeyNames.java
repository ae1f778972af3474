package io.orgledger.testkit.simulation.deploy;

/** Converts between keys and their indexes, which address the arrays of per-key data. */
final class KeyNames {
  private static final String PREFIX = "org-";

  private KeyNames() {}

  static String formatKey(int keyIndex) {
    return PREFIX + keyIndex;
  }

  static int parseIndex(String key) {
    return Integer.parseInt(key, PREFIX.length(), key.length(), 10);
  }
}
