package io.orgledger.internal.due;

import static java.util.function.Predicate.not;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.DueEntry;
import io.orgledger.internal.proto.DueQuery;
import io.orgledger.internal.proto.DueQueryResult;
import io.orgledger.internal.proto.DueUpdate;
import io.orgledger.internal.state.KeyState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The operations on the state of one partition of the {@link DueIndex}. Its next due time is that
 * of its earliest entry, so the recoverer of a log offers a partition as urgently as its entries
 * need. Its delay start is the latest of its entries. Each method may miss a page, and has then
 * changed nothing.
 */
public record DuePartition(KeyState state, PagePins pins) {
  public static final String UPDATE_OPERATION = "orgledger:due-update";
  public static final String QUERY_OPERATION = "orgledger:due-query";

  /**
   * Applies {@code update} as one write. It needs no request id: a repeated addition causes at most
   * one needless takeover, and a removal that was safe once stays safe.
   */
  public void applyUpdate(DueUpdate update, long nowMillis) {
    Map<String, Mutation> mutationsByName = new LinkedHashMap<>();
    List<DueEntry> removals = update.getRemovalsList();
    removals.forEach(entry -> addMutations(entry, null, mutationsByName));
    long nextDueMillis = state.getNextDueMillis();
    if (removals.stream().anyMatch(entry -> entry.getWakeMillis() == state.getNextDueMillis())) {
      nextDueMillis =
          findFirstExcept(
                  removals,
                  listByWakeTime(getStartName(), DueIndex.DELAY_PREFIX, removals.size() + 1))
              .getWakeMillis();
    }
    long delayStartMillis = state.getDelayStartMillis();
    if (delayStartMillis != 0
        && removals.stream()
            .anyMatch(entry -> entry.getDelayStartMillis() == state.getDelayStartMillis())) {
      delayStartMillis =
          findFirstExcept(removals, listByDelayStart(0, removals.size() + 1)).getDelayStartMillis();
    }
    for (DueEntry entry : update.getAdditionsList()) {
      addMutations(entry, ByteString.EMPTY, mutationsByName);
      if (nextDueMillis == 0 || entry.getWakeMillis() < nextDueMillis) {
        nextDueMillis = entry.getWakeMillis();
      }
      delayStartMillis = Math.max(delayStartMillis, entry.getDelayStartMillis());
    }
    List<Mutation> mutations = new ArrayList<>(mutationsByName.values());
    pins.checkWriteAdmitted(mutations, ByteString.EMPTY);
    state.applyWrite(mutations, List.of(), nowMillis, nextDueMillis);
    state.setDelayStartMillis(delayStartMillis);
  }

  public DueQueryResult runQuery(DueQuery query) {
    List<DueEntry> entries = new ArrayList<>();
    if (query.getMinDelayStartMillis() != 0) {
      entries.addAll(listByDelayStart(query.getMinDelayStartMillis(), query.getLimit()));
    }
    String endName = DueIndex.formatNumber(query.getUntilMillis() + 1);
    entries.addAll(listByWakeTime(getStartName(), endName, query.getLimit() - entries.size() + 1));
    List<DueEntry> omitted =
        entries.size() > query.getLimit()
            ? List.of(entries.remove(query.getLimit()))
            : listByWakeTime(endName, DueIndex.DELAY_PREFIX, 1);
    return DueQueryResult.newBuilder()
        .addAllEntries(entries)
        .setNextMillis(omitted.isEmpty() ? 0 : omitted.get(0).getWakeMillis())
        .build();
  }

  public boolean containsEntry(DueEntry entry) {
    return state.get(DueIndex.formatEntryName(entry), pins) != null;
  }

  private static void addMutations(
      DueEntry entry, @Nullable ByteString value, Map<String, Mutation> mutationsByName) {
    Consumer<String> addMutation = name -> mutationsByName.put(name, new Mutation(name, value));
    addMutation.accept(DueIndex.formatEntryName(entry));
    if (entry.getDelayStartMillis() != 0) {
      addMutation.accept(DueIndex.formatDelayName(entry));
    }
  }

  /** Returns the default instance if all {@code entries} are {@code excluded}. */
  private static DueEntry findFirstExcept(List<DueEntry> excluded, List<DueEntry> entries) {
    return entries.stream()
        .filter(not(Set.copyOf(excluded)::contains))
        .findFirst()
        .orElse(DueEntry.getDefaultInstance());
  }

  private List<DueEntry> listByWakeTime(String startName, String endName, int limit) {
    return listEntries(startName, endName, Direction.ASCENDING, limit);
  }

  /** Lists the latest delays first. */
  private List<DueEntry> listByDelayStart(long minMillis, int limit) {
    return listEntries(
        DueIndex.DELAY_PREFIX + DueIndex.formatNumber(minMillis),
        DueIndex.DELAY_PREFIX + DueIndex.formatNumber(state.getDelayStartMillis() + 1),
        Direction.DESCENDING,
        limit);
  }

  private List<DueEntry> listEntries(
      String startName, String endName, Direction direction, int limit) {
    if (startName.compareTo(endName) >= 0) {
      return List.of();
    }
    return state.scan(startName, endName, direction, limit, pins).stream()
        .map(entry -> DueIndex.parseEntryName(entry.name()))
        .toList();
  }

  /** A scan from here passes no tombstone of an earlier time. */
  private String getStartName() {
    return DueIndex.formatNumber(state.getNextDueMillis());
  }
}
