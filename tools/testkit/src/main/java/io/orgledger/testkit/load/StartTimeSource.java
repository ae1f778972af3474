package io.orgledger.testkit.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives the start of the measured period once a generator has finished its preparation. */
public interface StartTimeSource {
  StartTimeSource AS_SOON_AS_POSSIBLE = progress -> null;

  /** Returns the start time, or null for as soon as possible. May block. */
  @Nullable Instant getStartTime(Consumer<String> progress) throws IOException;

  /** Reads an RFC 3339 time from {@code file}. A named pipe blocks until it has been written. */
  static StartTimeSource fromFile(Path file) {
    return progress -> {
      progress.accept("Reading the start time from " + file);
      return OffsetDateTime.parse(Files.readString(file).strip()).toInstant();
    };
  }
}
