package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Namespace;
import io.orgledger.api.StateView;
import io.orgledger.internal.format1.Format1Values;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.page.Mutation;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares three namespaces on one key of format 1 with three sorted maps. */
class NamespaceModelTest {
  private static final int APPLICATION = 0;
  private static final int LEDGER = 1;
  private static final List<Namespace> NAMESPACES =
      List.of(new Namespace("ledger"), new Namespace("other"));

  /** In hexadecimal: two meters, a usage history, a job and a JSON entry. */
  private static final Map<String, String> FORMAT_1_LEDGER =
      Map.of(
          "mapi", "0c008081f4010c",
          "mzero", "0000",
          "q03api801e8080", "8082f40128",
          "jj", "0a030a016a1001",
          "ecredit", "1201351801");

  private static final Map<String, String> FORMAT_1_APPLICATION =
      Map.of(
          "max_seats", "0000000000000000",
          "members", "616e6e2c626f62",
          "mode", "66726565",
          "number", "0000000000000001",
          "email", "6140",
          "job", "79",
          "q01-20270108", "00",
          "zone", "01",
          "\0lmapi", "02");

  /** Fields 2 and 3 with a date, a text and a tag for JSON. */
  private static final Map<String, String> FORMAT_1_LOOKALIKES =
      Map.of(
          "expenses/1", "1207323032372d30311864",
          "expenses/2", "120674727565206b1864",
          "expenses/3", "12045b615d621864");

  private final RunnerFixture fixture = new RunnerFixture(Application.newBuilder());
  private final List<NavigableMap<String, String>> models = new ArrayList<>();
  private final List<String> names = new ArrayList<>(List.of("a", "e", "mnew", "n", "\0r", "é"));

  static IntStream getSeeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void eachNamespaceBehavesLikeItsOwnMap(int seed) {
    storeFormat1Entries();
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 60; step++) {
      int index = random.nextInt(models.size());
      String name = names.get(random.nextInt(names.size()));
      // Half of the values look like the ledger's. Like the ledger, the test keeps its meters.
      String value =
          random.nextBoolean()
              ? FORMAT_1_LEDGER.getOrDefault(name, "0000")
              : "%02x".formatted(step);
      boolean deleted = random.nextInt(3) == 0 && !(index == LEDGER && name.equals("mapi"));
      boolean readFirst = random.nextBoolean();
      fixture.write(
          transaction ->
              callIn(
                  transaction,
                  index,
                  () -> {
                    if (readFirst) {
                      transaction.get(name);
                    }
                    if (deleted) {
                      transaction.delete(name);
                    } else {
                      transaction.put(name, HexFormat.of().parseHex(value));
                    }
                    return name;
                  }));
      models.get(index).compute(name, (unused, previous) -> deleted ? null : value);
      if (random.nextInt(8) == 0) {
        fixture.reopenCold();
      }
      assertMatchesModels(random);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prefersEntryThatFormat2WroteWhileItHidTheUnprefixedOne(boolean isCleared) {
    String name = "expenses/1";
    storeFormat1Entries();
    fixture.write(
        transaction ->
            ((StateTransaction) transaction)
                .overlay.set(StoredNames.encodeEntryName(null, name), ByteString.fromHex("07")));
    models.get(APPLICATION).put(name, "07");
    assertMatchesModels(new SplittableRandom(1));

    fixture.write(
        transaction -> {
          if (isCleared) {
            transaction.clear();
          } else if (transaction.get(name) != null) {
            transaction.delete(name);
          }
        });
    models.get(APPLICATION).keySet().removeIf(other -> isCleared || other.equals(name));
    assertMatchesModels(new SplittableRandom(1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        " -1.5E+3\n",
        "2e9",
        "\"\"",
        "\"\u2028\"",
        "[\n]",
        "\t{}\r",
        "true",
        "false",
        "null"
      })
  void recognizesEachKindOfJsonValue(String json) {
    ByteString text = ByteString.copyFromUtf8(json);
    ByteString value =
        ByteString.copyFrom(new byte[] {0x18, 1, 0x12, (byte) text.size()}).concat(text);

    assertThat(Format1Values.isJsonEntry(value)).isTrue();
  }

  @Test
  void givesNameOfUsageHistoryWithoutMeterToApplication() {
    String name = "q06a3f9c181e2d3c4";
    storeFormat1Entries();
    fixture.write(
        transaction ->
            ((StateTransaction) transaction).overlay.set(name, ByteString.fromHex("07")));
    NameRange range = NameRange.ofPrefix("q");

    List<Entry> applicationEntries = fixture.read(view -> view.scan(range, 10));
    List<Entry> ledgerEntries =
        fixture.read(view -> callIn(view, LEDGER, () -> view.scan(range, 10)));

    assertThat(applicationEntries).extracting(Entry::name).containsExactly("q01-20270108", name);
    assertThat(ledgerEntries).extracting(Entry::name).containsExactly("q03api801e8080");
  }

  private void storeFormat1Entries() {
    IntStream.range(0, 3).forEach(index -> models.add(new TreeMap<>(EntryNames.ORDER)));
    models.get(APPLICATION).putAll(FORMAT_1_APPLICATION);
    models.get(APPLICATION).putAll(FORMAT_1_LOOKALIKES);
    models.get(LEDGER).putAll(FORMAT_1_LEDGER);
    models.forEach(model -> names.addAll(model.keySet()));
    models.get(LEDGER).put("M", HexFormat.of().formatHex(Codec.LONG.encode(2L)));
    List<Mutation> mutations = new ArrayList<>();
    for (Map<String, String> model : models) {
      model.forEach(
          (name, value) ->
              mutations.add(new Mutation(StoredNames.escapeName(name), ByteString.fromHex(value))));
    }
    fixture.write(
        transaction ->
            mutations.forEach(
                mutation ->
                    ((StateTransaction) transaction)
                        .overlay.set(mutation.name(), mutation.value())));
  }

  private void assertMatchesModels(SplittableRandom random) {
    List<String> qualified = new ArrayList<>();
    for (int modelIndex = 0; modelIndex < models.size(); modelIndex++) {
      int index = modelIndex;
      NavigableMap<String, String> model = models.get(index);
      String from = random.nextBoolean() ? "" : names.get(random.nextInt(names.size()));
      NameRange range = new NameRange(from, null);
      int limit = 1 + random.nextInt(20);
      assertThat(format(fixture.read(view -> callIn(view, index, () -> view.scan(range, limit)))))
          .isEqualTo(format(model.tailMap(from, true), limit));
      assertThat(
              format(
                  fixture.read(view -> callIn(view, index, () -> view.scanReverse(range, limit)))))
          .isEqualTo(format(model.tailMap(from, true).descendingMap(), limit));
      for (String name : names) {
        byte[] value = fixture.read(view -> callIn(view, index, () -> view.get(name)));
        assertThat(value == null ? null : HexFormat.of().formatHex(value))
            .as("%s in namespace %d", name, index)
            .isEqualTo(model.get(name));
      }
      for (String entry : format(model, Integer.MAX_VALUE)) {
        qualified.add(index == APPLICATION ? entry : NAMESPACES.get(index - 1).qualifyName(entry));
      }
    }
    assertThat(readAllEntries(1 + random.nextInt(5)))
        .containsExactlyInAnyOrderElementsOf(qualified);
  }

  private List<String> readAllEntries(int batchSize) {
    List<String> entries = new ArrayList<>();
    for (var next = Optional.of(EntryCursor.START); next.isPresent(); ) {
      EntryCursor cursor = next.get();
      EntryCursor.Batch batch =
          fixture.read(view -> cursor.readBatch((StateReader) view, batchSize));
      entries.addAll(format(batch.entries()));
      next = batch.next();
    }
    return entries;
  }

  private static <R> R callIn(StateView view, int index, Supplier<R> function) {
    return index == APPLICATION
        ? function.get()
        : view.callInNamespace(NAMESPACES.get(index - 1), function);
  }

  private static List<String> format(List<Entry> entries) {
    return entries.stream()
        .map(entry -> entry.name() + "=" + HexFormat.of().formatHex(entry.value()))
        .toList();
  }

  private static List<String> format(Map<String, String> model, int limit) {
    return model.entrySet().stream().map(Object::toString).limit(limit).toList();
  }
}
