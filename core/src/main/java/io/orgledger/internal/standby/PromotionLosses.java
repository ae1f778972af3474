package io.orgledger.internal.standby;

import io.orgledger.internal.base.Text;
import java.util.List;

/**
 * What a promotion may give up, besides the writes after the cut of a lost primary.
 *
 * @param allowsIncomplete whether keys may lack writes before the cut
 * @param discardsHistory whether the cluster starts with an empty history
 */
public record PromotionLosses(boolean allowsIncomplete, boolean discardsHistory) {
  public static final PromotionLosses NONE = new PromotionLosses(false, false);

  static final int MAX_NAMED_KEY_COUNT = 20;

  static String describeIncompleteKeys(List<String> keys) {
    return "%d keys may lack writes before the cut, since they are damaged or were imported shortly before it: %s; add --allow-incomplete to promote without those writes"
        .formatted(
            keys.size(), keys.stream().limit(MAX_NAMED_KEY_COUNT).map(Text::escapeForLog).toList());
  }
}
