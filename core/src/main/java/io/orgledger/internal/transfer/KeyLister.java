package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogImage.KeyListing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lists the keys of a sealed log in slices. In one event that would block the recoverer's own
 * takeovers for hundreds of milliseconds, since the JVM has not compiled this code before a crash.
 * A late slice is larger, since each pause of a saturated replica lasts for its whole backlog.
 */
final class KeyLister {
  private static final int MIN_SLICE_KEY_COUNT = 100;
  private static final int MAX_SLICE_COUNT = 100;
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(10);

  private final LogImage image;
  private final List<String> keys;
  private final Owner owner;
  private final Consumer<List<KeyListing>> callback;
  private final List<HashedListing> listings = new ArrayList<>();

  private record HashedListing(long keyHash, KeyListing listing) {}

  private KeyLister(LogImage image, Owner owner, Consumer<List<KeyListing>> callback) {
    this.image = image;
    this.owner = owner;
    this.callback = callback;
    keys = image.getKeys();
  }

  /** Gives {@code callback} the listings in the order of the runs, which is by key hash. */
  static void listKeys(LogImage image, Owner owner, Consumer<List<KeyListing>> callback) {
    new KeyLister(image, owner, callback).listSlice(0, 1);
  }

  private void listSlice(int start, long pauseCount) {
    int keysPerPause = Math.max(MIN_SLICE_KEY_COUNT, keys.size() / MAX_SLICE_COUNT);
    // In a mass recovery nearly all waiting takeovers wait for offers.
    int end =
        owner.getView().isInMassRecovery()
            ? keys.size()
            : (int) Math.min(keys.size(), start + pauseCount * keysPerPause);
    for (KeyListing listing : image.getListings(keys.subList(start, end))) {
      listings.add(new HashedListing(Text.computeHash(listing.key()), listing));
    }
    if (end < keys.size()) {
      long pauseStartNanos = owner.getNanos();
      owner.schedule(
          PAUSE_NANOS, () -> listSlice(end, (owner.getNanos() - pauseStartNanos) / PAUSE_NANOS));
      return;
    }
    // The keys of each run are in this order already, so the sort only merges.
    listings.sort(Comparator.comparingLong(HashedListing::keyHash));
    callback.accept(listings.stream().map(HashedListing::listing).toList());
  }
}
