package io.orgledger.example;

import io.orgledger.api.OwnershipListener;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * One counter for each key in PostgreSQL, which the key's holder caches and updates. Thread-safe.
 *
 * <p>The holder raises the row's round in the statement that reads the row. Raising it only with
 * the first update would let the previous holder write between that read and that update.
 */
public final class FencedCounters implements OwnershipListener {
  private static final String CREATE_TABLE =
      """
      CREATE TABLE IF NOT EXISTS counters (
        key text PRIMARY KEY, round bigint NOT NULL, value bigint NOT NULL DEFAULT 0)""";

  private static final String RAISE_ROUND_AND_READ =
      """
      INSERT INTO counters (key, round) VALUES (?, ?)
      ON CONFLICT (key) DO UPDATE SET round = excluded.round WHERE counters.round <= excluded.round
      RETURNING value""";

  /** Compares the value too, since an update whose outcome was unknown can arrive late. */
  private static final String UPDATE =
      "UPDATE counters SET value = ? WHERE key = ? AND round = ? AND value = ?";

  private final DataSource database;
  private final Map<String, HeldRow> rows = new ConcurrentHashMap<>();

  public FencedCounters(DataSource database) {
    this.database = database;
  }

  public void createTable() throws SQLException {
    try (Connection connection = database.getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(CREATE_TABLE);
    }
  }

  /**
   * Returns the new value, or nothing if the row is unchanged: then retry at the key's holder.
   *
   * @throws SQLException if the outcome is unknown
   */
  public OptionalLong increment(String key) throws SQLException {
    HeldRow row = rows.get(key);
    return row == null ? OptionalLong.empty() : row.increment();
  }

  @Override
  public void onKeyAcquired(String key, long round) {
    HeldRow row = new HeldRow(key, round);
    try {
      row.acquireRow();
    } catch (SQLException repeatedByTheNextIncrement) {
      // Until it succeeds this replica has no value, and so cannot write one.
    }
    rows.put(key, row);
  }

  @Override
  public void onKeyLost(String key, long round) {
    rows.computeIfPresent(key, (unused, row) -> row.round == round ? null : row);
  }

  /** A row during one round. */
  private final class HeldRow {
    private final String key;
    private final long round;

    /** Null unless it was read at this round, and every later update is known to have succeeded. */
    private @Nullable Long cachedValue;

    HeldRow(String key, long round) {
      this.key = key;
      this.round = round;
    }

    synchronized void acquireRow() throws SQLException {
      try (Connection connection = database.getConnection();
          PreparedStatement statement = connection.prepareStatement(RAISE_ROUND_AND_READ)) {
        statement.setString(1, key);
        statement.setLong(2, round);
        try (ResultSet result = statement.executeQuery()) {
          cachedValue = result.next() ? result.getLong(1) : null;
        }
      }
    }

    synchronized OptionalLong increment() throws SQLException {
      if (cachedValue == null) {
        acquireRow();
      }
      if (cachedValue == null) {
        return OptionalLong.empty();
      }
      long nextValue = cachedValue + 1;
      cachedValue = null;
      try (Connection connection = database.getConnection();
          PreparedStatement statement = connection.prepareStatement(UPDATE)) {
        statement.setLong(1, nextValue);
        statement.setString(2, key);
        statement.setLong(3, round);
        statement.setLong(4, nextValue - 1);
        if (statement.executeUpdate() == 0) {
          return OptionalLong.empty();
        }
      }
      cachedValue = nextValue;
      return OptionalLong.of(nextValue);
    }
  }
}
