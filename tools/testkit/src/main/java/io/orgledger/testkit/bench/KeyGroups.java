package io.orgledger.testkit.bench;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.Series;
import io.orgledger.testkit.load.Workload;
import java.io.IOException;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Selects the keys whose write latency is also reported separately. */
public final class KeyGroups {
  private KeyGroups() {}

  /** Groups by the hot key's replica if there is a hot key, or by size if there are two sizes. */
  public static IntFunction<@Nullable Series> createGroups(
      Deployment deployment, Workload workload, int keyCount, KeySizes sizes) throws IOException {
    if (workload.hotKeyRate() > 0) {
      BitSet neighbors = findHotKeyNeighbors(deployment, keyCount);
      return keyIndex -> {
        if (keyIndex == Workload.HOT_KEY_INDEX) {
          return Series.HOT_KEY;
        }
        return neighbors.get(keyIndex) ? Series.HOT_KEY_NEIGHBOR : null;
      };
    }
    if (sizes.distribution() == KeySizes.Distribution.EXTREMES) {
      return keyIndex -> KeySizes.isLargeExtreme(keyIndex) ? Series.LARGE_KEY : Series.SMALL_KEY;
    }
    return keyIndex -> null;
  }

  private static BitSet findHotKeyNeighbors(Deployment deployment, int keyCount)
      throws IOException {
    var names = deployment.fetchMembers().keySet();
    View view =
        new View(
            names.stream().map(name -> new Member(0, name, 0, "", Member.State.JOINED)).toList());
    Member hotKeyOwner = findOwner(view, Workload.HOT_KEY_INDEX);
    BitSet neighbors = new BitSet();
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      neighbors.set(keyIndex, findOwner(view, keyIndex) == hotKeyOwner);
    }
    return neighbors;
  }

  private static @Nullable Member findOwner(View view, int keyIndex) {
    return view.getPlacement().findPreferredOwner(Text.computeHash(KeySpace.getKey(keyIndex)));
  }
}
