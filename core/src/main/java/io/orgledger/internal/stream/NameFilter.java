package io.orgledger.internal.stream;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs one store request for each of many names, a bounded number at a time. */
final class NameFilter {
  private static final int PARALLEL_REQUEST_COUNT = 32;

  private NameFilter() {}

  /** Adds the {@code names} that pass the asynchronous {@code filter} to {@code selected}. */
  static void filterNames(
      List<String> names,
      BiConsumer<String, Consumer<Boolean>> filter,
      List<String> selected,
      Consumer<List<String>> callback) {
    int count = Math.min(names.size(), PARALLEL_REQUEST_COUNT);
    if (count == 0) {
      callback.accept(selected);
      return;
    }
    int[] pendingCount = {count};
    for (String name : names.subList(0, count)) {
      filter.accept(
          name,
          passes -> {
            if (passes) {
              selected.add(name);
            }
            if (--pendingCount[0] == 0) {
              filterNames(names.subList(count, names.size()), filter, selected, callback);
            }
          });
    }
  }
}
