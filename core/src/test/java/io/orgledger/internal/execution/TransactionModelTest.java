package io.orgledger.internal.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Timer;
import io.orgledger.api.Transaction;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares transactions with sorted maps, over names that border on the reserved namespaces. */
class TransactionModelTest {
  private static final List<String> NAME_PARTS =
      List.of("\0", "\1", "b", "t", "u", "\ud7ff", "\uffff", "\ud83d\ude00", "\udbff\udfff");
  private static final Comparator<String> UTF8_ORDER =
      Comparator.comparing(name -> name.getBytes(UTF_8), Arrays::compareUnsigned);
  private static final Command<Empty, Empty> NO_OP =
      Command.of("no-op", 1, Codec.EMPTY, Codec.EMPTY, (transaction, input) -> input);

  private record Model(TreeMap<String, Long> entries, TreeMap<String, Long> dueMillisByTimer) {
    Model copy() {
      return new Model(new TreeMap<>(entries), new TreeMap<>(dueMillisByTimer));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void matchesModelAcrossPageMisses(long seed) {
    var fixture = new RunnerFixture(Application.newBuilder());
    var random = new SplittableRandom(seed);
    Model saved = new Model(new TreeMap<>(UTF8_ORDER), new TreeMap<>(UTF8_ORDER));
    for (int writeIndex = 0; writeIndex < 300; writeIndex++) {
      long writeSeed = random.nextLong();
      Model before = saved;
      var after = new AtomicReference<Model>();
      fixture.write(
          transaction -> {
            // A rerun after a page miss starts again from the same model and seed.
            after.set(before.copy());
            var steps = new SplittableRandom(writeSeed);
            for (int step = 0; step < 12; step++) {
              runStep(transaction, after.get(), steps);
            }
          });
      saved = after.get();
      assertThat(fixture.state.getNextDueMillis())
          .isEqualTo(saved.dueMillisByTimer.values().stream().min(Long::compare).orElse(0L));
      if (random.nextInt(4) == 0) {
        fixture.reopenCold();
      }
    }
    assertThat(fixture.pageMissCount).isGreaterThan(100);
  }

  private static void runStep(Transaction transaction, Model model, SplittableRandom random) {
    String name = createName(random);
    long value = random.nextLong(1, 1000);
    switch (random.nextInt(400) == 0 ? -1 : random.nextInt(7)) {
      case -1 -> {
        transaction.clear();
        model.entries.clear();
        model.dueMillisByTimer.clear();
      }
      case 0, 1 ->
          assertThat(transaction.add(name, value))
              .isEqualTo(model.entries.merge(name, value, Long::sum));
      case 2 -> {
        transaction.delete(name);
        model.entries.remove(name);
      }
      case 3 -> {
        transaction.setTimer(name, Instant.ofEpochMilli(value), NO_OP, Empty.INSTANCE);
        model.dueMillisByTimer.put(name, value);
      }
      case 4 ->
          assertThat(transaction.cancelTimer(name))
              .isEqualTo(model.dueMillisByTimer.remove(name) != null);
      default -> compareScans(transaction, model, random);
    }
  }

  private static void compareScans(Transaction transaction, Model model, SplittableRandom random) {
    String prefix = random.nextBoolean() ? "" : pickPart(random);
    NameRange range = NameRange.ofPrefix(prefix);
    Predicate<String> filter = name -> name.startsWith(prefix);
    if (random.nextBoolean()) {
      String lower = createName(random);
      range = range.after(lower);
      filter = filter.and(name -> UTF8_ORDER.compare(name, lower) > 0);
    }
    if (random.nextBoolean()) {
      String upper = createName(random);
      range = range.before(upper);
      filter = filter.and(name -> UTF8_ORDER.compare(name, upper) < 0);
    }
    int limit = random.nextInt(8) == 0 ? Integer.MAX_VALUE : random.nextInt(6);
    assertThat(transaction.scan(range, limit).stream().map(TransactionModelTest::formatEntry))
        .containsExactlyElementsOf(select(model.entries, filter, limit));
    assertThat(
            transaction.scanReverse(range, limit).stream().map(TransactionModelTest::formatEntry))
        .containsExactlyElementsOf(select(model.entries.descendingMap(), filter, limit));
    assertThat(transaction.listTimers(range, limit).stream().map(TransactionModelTest::formatTimer))
        .containsExactlyElementsOf(select(model.dueMillisByTimer, filter, limit));
  }

  private static List<String> select(
      NavigableMap<String, Long> map, Predicate<String> filter, int limit) {
    return map.keySet().stream()
        .filter(filter)
        .limit(limit)
        .map(name -> name + "=" + map.get(name))
        .toList();
  }

  private static String formatEntry(Entry entry) {
    return entry.name() + "=" + Codec.LONG.decode(entry.value());
  }

  private static String formatTimer(Timer timer) {
    return timer.id() + "=" + timer.dueTime().toEpochMilli();
  }

  private static String createName(SplittableRandom random) {
    return pickPart(random) + (random.nextBoolean() ? "" : pickPart(random));
  }

  private static String pickPart(SplittableRandom random) {
    return NAME_PARTS.get(random.nextInt(NAME_PARTS.size()));
  }
}
