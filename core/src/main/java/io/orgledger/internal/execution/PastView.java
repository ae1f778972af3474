package io.orgledger.internal.execution;

import io.orgledger.api.NameRange;
import io.orgledger.api.PastPoint;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.state.KeyState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The view of a past version of a key during one run of a query. */
public final class PastView extends StateReader {
  private final PastOverlay pastOverlay;
  private final long version;
  private final PastValues past;

  /** {@code past} must have all writes up to the version of {@code state}. */
  public PastView(String key, KeyState state, PagePins pins, long nowMillis, PastValues past) {
    this(key, state, new PastOverlay(state, pins, past), nowMillis, past);
  }

  private PastView(
      String key, KeyState state, PastOverlay overlay, long nowMillis, PastValues past) {
    super(key, state, overlay, nowMillis);
    this.past = past;
    pastOverlay = overlay;
    version = past.getVersion(state);
  }

  @Override
  public long getVersion() {
    return version;
  }

  /** Returns the stored names that the writes since this version have changed. */
  List<String> listChangedNames() {
    return pastOverlay.listChangedNames();
  }

  /** Returns the stored names that this run has read, and that the past values omit. */
  public List<NameRange> getMissingRanges() {
    return pastOverlay.missingRanges;
  }

  /** Returns a stored name that this run has read although its past value is unknown, or null. */
  public @Nullable String findUnknownName() {
    return pastOverlay.unknownName;
  }

  /** Returns the stored names with unknown values that {@code rule} shows to be absent. */
  public List<String> listAbsentNames(PastPoint.AbsenceRule rule) {
    List<String> absentNames = new ArrayList<>();
    for (String storedName : past.unknownNames) {
      String name = StoredNames.findQualifiedName(storedName);
      pastOverlay.unknownName = null;
      if (name != null && rule.isAbsent(this, name) && pastOverlay.unknownName == null) {
        absentNames.add(storedName);
      }
    }
    return absentNames;
  }
}
