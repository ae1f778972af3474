package io.orgledger.emulator.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orgledger.emulator.storage.Mutation.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The outcomes of writes to one name that share a batch. */
class GroupCommitTest {
  private static final String NAME = "a";

  private final CompletableFuture<Void> commitThreadRelease = new CompletableFuture<>();
  private final List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
  private Storage storage;
  private Entry initial;

  /** Stores one object and blocks the commit thread, so that later writes form one batch. */
  @BeforeEach
  void openStorage(@TempDir Path dataDirectory) throws IOException {
    storage = Storage.open(new StorageOptions(dataDirectory, 1 << 20, false, null));
    CompletableFuture<Entry> committed = new CompletableFuture<>();
    submitPut(
        "initial",
        null,
        false,
        (outcome, entry) -> {
          committed.complete(entry);
          commitThreadRelease.join();
        });
    initial = committed.join();
  }

  @AfterEach
  void closeStorage() throws IOException {
    commitThreadRelease.complete(null);
    storage.close();
  }

  @Test
  void secondIfMatchPutConflicts() throws IOException {
    submitPut("winner", initial.getEtag(), false, createCallback());
    submitPut("loser", initial.getEtag(), false, createCallback());
    assertThat(readText()).isEqualTo("initial");

    assertThat(commitBatch()).containsExactly(Outcome.ACCEPTED, Outcome.CONFLICT);
    assertThat(readText()).isEqualTo("winner");
  }

  @Test
  void conditionalPutsLoseAgainstDelete() {
    storage.submit(new Mutation.Delete(NAME, "", null, createCallback()));
    submitPut("update", initial.getEtag(), false, createCallback());
    submitPut("create", null, true, createCallback());

    assertThat(commitBatch())
        .containsExactly(Outcome.ACCEPTED, Outcome.NOT_FOUND, Outcome.CONFLICT);
    assertThat(storage.getEntry(NAME)).isNull();
  }

  @Test
  void objectRecreatedInSameBatchStaysListed() {
    storage.submit(new Mutation.Delete(NAME, "", null, createCallback()));
    submitPut("again", null, false, createCallback());

    assertThat(commitBatch()).containsOnly(Outcome.ACCEPTED);
    assertThat(storage.iterateNames("")).toIterable().containsExactly(NAME);
  }

  @Test
  void relocationDoesNotUndoNewerPut() throws IOException {
    submitPut("newer", null, false, createCallback());
    submitRelocation();

    assertThat(commitBatch()).containsExactly(Outcome.ACCEPTED, Outcome.PRECONDITION_FAILED);
    assertThat(readText()).isEqualTo("newer");
  }

  @Test
  void relocationIsNotConcurrentWrite() throws IOException {
    submitRelocation();
    submitPut("stale", "\"0\"", false, createCallback());
    submitPut("current", initial.getEtag(), false, createCallback());

    assertThat(commitBatch())
        .containsExactly(Outcome.ACCEPTED, Outcome.PRECONDITION_FAILED, Outcome.ACCEPTED);
    assertThat(readText()).isEqualTo("current");
  }

  private void submitPut(
      String text, String ifMatch, boolean ifAbsent, Mutation.Callback callback) {
    ByteBuf body = Unpooled.copiedBuffer(text, UTF_8);
    storage.submit(
        new Mutation.Put(NAME, "", body, BodyDigest.compute(body), ifMatch, ifAbsent, callback));
  }

  private void submitRelocation() throws IOException {
    ByteBuf body = storage.readBody(initial, 0, initial.sizeBytes());
    storage.submit(new Mutation.Relocation(initial, body, false, createCallback()));
  }

  private Mutation.Callback createCallback() {
    CompletableFuture<Outcome> future = new CompletableFuture<>();
    outcomes.add(future);
    return (outcome, entry) -> future.complete(outcome);
  }

  private List<Outcome> commitBatch() {
    commitThreadRelease.complete(null);
    return outcomes.stream().map(CompletableFuture::join).toList();
  }

  private String readText() throws IOException {
    Entry entry = storage.getEntry(NAME);
    ByteBuf body = storage.readBody(entry, 0, entry.sizeBytes());
    try {
      return body.toString(UTF_8);
    } finally {
      body.release();
    }
  }
}
