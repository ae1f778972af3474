package io.orgledger.internal.state;

import io.orgledger.internal.page.IdBlockCodec;
import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.requestid.IdBuffer;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.tree.EntryBuffer;
import java.util.List;

/** Validates a log record's delta, and applies it to a key's buffers. */
final class DeltaReplay {
  private DeltaReplay() {}

  static void checkVersion(String source, long version) throws CorruptObjectException {
    if (version < 0 || version > StateSettings.MAX_VERSION) {
      throw new CorruptObjectException(source, "version " + version + " is out of range");
    }
  }

  static String describeSource(String key) {
    return "log record of key " + key;
  }

  /** Validates that {@code delta} follows {@code version}, and returns its ids. */
  static IdRecords decodeIds(String key, Delta delta, long version) throws CorruptObjectException {
    String source = describeSource(key);
    long lastVersion = delta.getLastVersion();
    if (delta.getAfterVersion() > version || lastVersion <= version) {
      throw new CorruptObjectException(
          source,
          "versions ("
              + delta.getAfterVersion()
              + ", "
              + lastVersion
              + "] do not follow "
              + version);
    }
    checkVersion(source, lastVersion);
    IdRecords records = IdBlockCodec.decodeBlock(source, delta.getIds());
    long nextVersion = lastVersion;
    for (int index = records.getCount() - 1; index >= 0; index--) {
      if (records.getVersion(index) > nextVersion) {
        throw new CorruptObjectException(source, "id " + index + " is out of version order");
      }
      nextVersion = records.getVersion(index);
    }
    return records;
  }

  /** Advances buffers that are at {@code version}. A corrupt delta leaves them unchanged. */
  static void replayDelta(String key, Delta delta, long version, EntryBuffer entries, IdBuffer ids)
      throws CorruptObjectException {
    IdRecords records = decodeIds(key, delta, version);
    List<Item> items = Item.unpackChanges(describeSource(key), delta.getItems());
    long lastVersion = delta.getLastVersion();
    if (delta.getCleared()) {
      entries.clear(lastVersion);
    }
    for (int index = items.size() - 1; index >= 0; index--) {
      entries.put(items.get(index), lastVersion);
    }
    for (int index = 0; index < records.getCount(); index++) {
      if (records.getVersion(index) > version) {
        ids.add(records, index);
      }
    }
  }
}
