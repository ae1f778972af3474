package io.orgledger.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.ImportTransaction;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.OrgledgerException.Reason;
import io.orgledger.api.StoreWriter;
import io.orgledger.api.StoreWriter.ImportStatus;
import io.orgledger.backup.Totals.Count;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which sequences of failures that are limited to a key stop an import. */
class ImportPassTest {
  private static final int ORG_COUNT = 100;

  @TempDir private Path directory;
  private int startedCount;
  private Consumer<ImportTransaction> lastContent;

  @ParameterizedTest
  @ValueSource(ints = {1, 256})
  void stopsAfterTenConsecutiveTimeouts(int concurrency) {
    IntFunction<CompletableFuture<ImportStatus>> outcomes =
        index ->
            index < 5
                ? CompletableFuture.completedFuture(ImportStatus.CREATED)
                : CompletableFuture.failedFuture(createFailure(Reason.TIMEOUT));

    assertThatThrownBy(() -> importOrgs(concurrency, outcomes))
        .isInstanceOf(OrgledgerException.class)
        .hasMessageContainingAll("10 consecutive organizations", "run the same import again");
    assertThat(startedCount).isEqualTo(15);
  }

  @ParameterizedTest
  @CsvSource({"1, CREATED", "1, ALREADY_IMPORTED", "256, CREATED", "256, ALREADY_IMPORTED"})
  void continuesAfterNineConsecutiveTimeouts(int concurrency, ImportStatus status)
      throws IOException {
    Totals totals =
        importOrgs(
            concurrency,
            index ->
                index % 10 == 9
                    ? CompletableFuture.completedFuture(status)
                    : CompletableFuture.failedFuture(createFailure(Reason.TIMEOUT)));

    assertThat(totals.getCount(Count.UNREADABLE_ORGS)).isEqualTo(90);
    assertThat(startedCount).isEqualTo(ORG_COUNT);
  }

  @Test
  void continuesAfterSimultaneousTimeoutsOfNonAdjacentOrganizations() throws IOException {
    var pending = new CompletableFuture<ImportStatus>();

    Totals totals =
        importOrgs(
            256,
            index -> {
              if (index == 80) {
                pending.completeExceptionally(createFailure(Reason.TIMEOUT));
              }
              return index % 2 == 0
                  ? pending
                  : CompletableFuture.completedFuture(ImportStatus.ALREADY_IMPORTED);
            });

    assertThat(totals.getCount(Count.ALREADY_IMPORTED_ORGS)).isEqualTo(50);
  }

  @Test
  void continuesAfterAnyNumberOfDamagedOrganizations() throws IOException {
    Totals totals =
        importOrgs(1, index -> CompletableFuture.failedFuture(createFailure(Reason.CORRUPT)));

    assertThat(totals.getCount(Count.UNREADABLE_ORGS)).isEqualTo(ORG_COUNT);
  }

  @Test
  void countsNoBadLineIfFileCannotBeReadAgain() throws IOException {
    Totals totals =
        importOrgs(
            1,
            index -> {
              var unused = directory.resolve("orgs.jsonl").toFile().delete();
              return CompletableFuture.runAsync(() -> lastContent.accept(null), Runnable::run)
                  .thenApply(none -> ImportStatus.CREATED);
            });

    assertThat(totals.getCount(Count.BAD_LINES)).isZero();
    assertThat(totals.getCount(Count.UNREADABLE_ORGS)).isEqualTo(ORG_COUNT);
  }

  private static OrgledgerException createFailure(Reason reason) {
    return new OrgledgerException(reason, "injected failure", null, /* limitedToKey= */ true);
  }

  private Totals importOrgs(int concurrency, IntFunction<CompletableFuture<ImportStatus>> outcomes)
      throws IOException {
    Path path = directory.resolve("orgs.jsonl");
    Files.write(
        path,
        IntStream.range(0, ORG_COUNT).mapToObj(index -> "{\"org\":\"org" + index + "\"}").toList());
    StoreWriter writer =
        new StoreWriter() {
          @Override
          public CompletableFuture<ImportStatus> importKey(
              String key, long expectedBytes, Consumer<ImportTransaction> content) {
            lastContent = content;
            return outcomes.apply(startedCount++);
          }

          @Override
          public void close() {}
        };
    BackupListener listener =
        new BackupListener() {
          @Override
          public void onProblem(String message) {}

          @Override
          public void onProgress(long orgCount) {}
        };
    return new ImportPass(writer, concurrency, /* dryRun= */ false, listener)
        .importOrgs(new ImportFile(path, Format1Owner.INFERRED, KeyPartition.ALL));
  }
}
