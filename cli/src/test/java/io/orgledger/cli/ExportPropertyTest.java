package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Limits;
import io.orgledger.api.Namespace;
import io.orgledger.api.Outbox;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Replica;
import io.orgledger.api.ReplicaBuilder;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreWriter;
import io.orgledger.api.Transaction;
import io.orgledger.internal.page.StateSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random states that a replica writes, up to the limits, are the same after an export and a
 * restore.
 */
@Timeout(180)
@Tag("slow")
class ExportPropertyTest extends RestoreFixture {
  private static final int KEY_COUNT = 6;
  private static final int WRITE_COUNT = 60;
  private static final List<String> CHARACTERS =
      List.of(
          "\0",
          "\n",
          "\"",
          "\\",
          " ",
          "/",
          "0",
          "N",
          "M",
          "e",
          "j",
          "\u00e9",
          "\u2028",
          "\uffff",
          "\ud83d\ude00");
  private static final List<Namespace> NAMESPACES =
      List.of(new Namespace("library"), new Namespace("ledger"));
  private static final List<Outbox<byte[], Empty>> OUTBOXES =
      List.of(
          createOutbox("mail", 1),
          createOutbox("webhook", 1),
          createOutbox("o".repeat(100), Integer.MAX_VALUE));
  private static final Command<byte[], Empty> FAIL =
      Command.of(
          "f".repeat(128),
          Integer.MAX_VALUE,
          Codec.BYTES,
          Codec.EMPTY,
          (transaction, input) -> {
            throw new RejectedException("failed", createText(new Random(input.length), 5000));
          });
  private static final Command<Long, byte[]> WRITE =
      Command.of(
          "write",
          1,
          Codec.LONG,
          Codec.BYTES,
          (transaction, seed) -> {
            Random random = new Random(seed);
            if (random.nextBoolean()) {
              changeState(transaction, random);
            } else {
              transaction.runInNamespace(
                  pickElement(random, NAMESPACES), () -> changeState(transaction, random));
            }
            return createBytes(random, Limits.MAX_COMMAND_RESULT_BYTES);
          });

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("export.seedCount", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoresEveryItem(long seed) throws IOException {
    writeKeys(new Random(seed));
    exportSource();

    expectJson(0, importBackup());

    assertThat(expectJson(0, importBackup()).get("already_imported_orgs").asInt())
        .isEqualTo(KEY_COUNT);
    Path second = directory.resolve("second.jsonl");
    expectJson(0, target.runCommand("export", "--json", second.toString()));
    assertThat(readItems(second))
        .hasSizeGreaterThan(KEY_COUNT * WRITE_COUNT / 2)
        .containsExactlyInAnyOrderElementsOf(readItems(backup));
    expectJson(0, target.runCommand("fsck", "--json"));
  }

  private void writeKeys(Random random) {
    List<String> keys =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> createText(random, Limits.MAX_KEY_BYTES - 1) + index)
            .toList();
    try (StoreWriter writer = StoreWriter.open(source.getLocation())) {
      writer
          .importKey(keys.get(0), content -> content.setVersion(StateSettings.MAX_VERSION / 2))
          .join();
    }
    ReplicaBuilder builder =
        Replica.newBuilder().setStore(source.getLocation()).addCommand(WRITE).addCommand(FAIL);
    for (Outbox<byte[], Empty> outbox : OUTBOXES) {
      builder.addOutbox(
          outbox,
          delivery ->
              CompletableFuture.failedFuture(
                  new IOException(
                      "\ud83d" + createText(new Random(delivery.id().hashCode()), 5000))));
    }
    try (Replica replica = builder.build()) {
      replica.start();
      for (int index = 0; index < WRITE_COUNT; index++) {
        RequestId id =
            random.nextBoolean()
                ? RequestId.of("id" + index)
                : RequestId.of(
                    "id" + index, Instant.now().minus(Duration.ofDays(random.nextInt(35))));
        keys.stream()
            .map(key -> replica.submit(key, id, WRITE, random.nextLong()))
            .toList()
            .forEach(CompletableFuture::join);
      }
    }
  }

  private static void changeState(Transaction transaction, Random random) {
    String name = random.nextInt(3) == 0 ? "shared" : createText(random, Limits.MAX_NAME_BYTES);
    byte[] value = createBytes(random, Limits.MAX_VALUE_BYTES);
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> transaction.put(name, value);
      case 3, 4, 5 -> transaction.enqueue(pickElement(random, OUTBOXES), name, value);
      case 6, 7 ->
          transaction.setTimer(
              name,
              Instant.ofEpochMilli(
                  pickElement(random, List.of(Long.MIN_VALUE, 0L, 1L, Long.MAX_VALUE))),
              FAIL,
              value);
      case 8 -> transaction.setTimerAfter(name, Duration.ofDays(random.nextInt(2)), FAIL, value);
      case 9 -> transaction.setPaused(random.nextBoolean());
      case 10 -> {
        if (random.nextInt(10) == 0) {
          transaction.clearKey();
        } else {
          transaction.delete(name);
        }
      }
      default -> throw new RejectedException("rejected", createText(random, 5000));
    }
  }

  /** Returns the items with their key and version. A hash stands for the end of a long one. */
  private static List<String> readItems(Path file) throws IOException {
    List<String> items = new ArrayList<>();
    try (var lines =
        ReplicaApi.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(file.toFile())) {
      lines.forEachRemaining(
          line -> {
            for (JsonNode item : line.at("/snapshot/items")) {
              // A restore completes an erasure that was pending at the export.
              ((ObjectNode) item).remove("completion_ms");
              items.add(
                  "%s %s %.200s %d"
                      .formatted(
                          line.get("org"), line.at("/snapshot/version"), item, item.hashCode()));
            }
          });
    }
    return items;
  }

  private static Outbox<byte[], Empty> createOutbox(String name, int version) {
    return Outbox.of(
        name, version, Codec.BYTES, Codec.EMPTY, (transaction, id, message, answer) -> {});
  }

  private static byte[] createBytes(Random random, int maxBytes) {
    byte[] bytes =
        new byte
            [random.nextInt(40) == 0
                ? maxBytes - pickElement(random, List.of(0, 200, 400))
                : pickElement(random, List.of(0, 8, 257, 40_000))];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Returns a short text, or one of exactly or nearly {@code maxBytes}. */
  private static String createText(Random random, int maxBytes) {
    StringBuilder text = new StringBuilder();
    for (int freeBytes = pickElement(random, List.of(1, 2, 9, maxBytes - 20, maxBytes));
        freeBytes > 0; ) {
      String character = pickElement(random, CHARACTERS);
      int byteCount = character.getBytes(UTF_8).length;
      if (byteCount <= freeBytes) {
        text.append(character);
        freeBytes -= byteCount;
      }
    }
    return text.toString();
  }

  private static <T> T pickElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
