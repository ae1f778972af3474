package io.orgledger.emulator.admin;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of {@code count} simulated availability zones, over which numbered clients are spread. */
public record Zone(int index, int count) {
  public static final Duration CROSS_ZONE_LATENCY = Duration.ofMillis(1);
  private static final Pattern TEXT = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");
  private static final Pattern CLIENT_NUMBER = Pattern.compile("[0-9]{1,9}$");

  public Zone {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "zone must be I/N with 0 <= I < N, got " + index + "/" + count);
    }
  }

  /** Parses the result of {@link #toString}. */
  public static Zone parse(String text) {
    Matcher matcher = TEXT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("zone must be I/N, such as 0/3, got " + text);
    }
    return new Zone(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  /** Returns whether {@code client} ends in a number that is {@code index} modulo {@code count}. */
  public boolean containsClient(String client) {
    Matcher number = CLIENT_NUMBER.matcher(client);
    return number.find() && Integer.parseInt(number.group()) % count == index;
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
