package io.orgledger.internal.requestid;

import io.orgledger.internal.base.MemoryBudget.Reservation;
import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.IdRun;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One background rewrite of runs: into a single run, or into one for each range of timestamps. */
public final class IdMerge {
  public final List<IdRun> inputs;

  private final String key;
  private final PageStore pages;
  private final Reservation memory;
  private final WriterFactory writerFactory;
  private final Consumer<@Nullable PageFailure> onEnded;
  private final List<IdRun> outputs = new ArrayList<>();
  private @Nullable IdRunWriter writer;
  private Status status = Status.RUNNING;
  private long floorMillis;

  enum Status {
    RUNNING,
    FINISHED,
    /** Failed or cancelled; the pages are deleted. */
    ABORTED
  }

  interface WriterFactory {
    IdRunWriter createWriter(Consumer<IdRun> onWritten, Consumer<PageFailure> onFailure);
  }

  /** {@code onEnded} gets the failure or null in a later event, unless the merge is cancelled. */
  IdMerge(
      String key,
      List<IdRun> inputs,
      PageStore pages,
      Reservation memory,
      WriterFactory writerFactory,
      Consumer<@Nullable PageFailure> onEnded) {
    this.key = key;
    this.inputs = inputs;
    this.pages = pages;
    this.memory = memory;
    this.writerFactory = writerFactory;
    this.onEnded = onEnded;
  }

  void writeSingleRun() {
    writeRanges(List.of(StoredRequest.NO_TIMESTAMP, Long.MAX_VALUE));
  }

  /** Omits the ids that have no timestamp. The inputs must be old. */
  void writeTimestampedIds() {
    writeRanges(List.of(StoredRequest.NO_TIMESTAMP + 1, Long.MAX_VALUE));
  }

  /** Omits the ids that have no timestamp, or one before {@code fromMillis}. */
  void writePartitions(long fromMillis, long minRunBytes) {
    floorMillis =
        inputs.stream()
            .filter(run -> run.getMinTimestampMillis() < fromMillis)
            .mapToLong(run -> Math.min(fromMillis, run.getMaxTimestampMillis() + 1))
            .max()
            .orElse(0);
    TimestampPartitions partitions = new TimestampPartitions();
    sampleInputs(
        0, partitions, () -> writeRanges(partitions.computeBoundaries(fromMillis, minRunBytes)));
  }

  private void sampleInputs(int index, TimestampPartitions partitions, Runnable next) {
    if (status != Status.RUNNING) {
      return;
    }
    if (index == inputs.size()) {
      next.run();
      return;
    }
    IdRun run = inputs.get(index);
    pages.read(
        PageAddress.ofFilter(key, run.getRound(), run.getPages(0)).toIdPage(),
        page -> {
          partitions.addSample(run, (IdRecords) page);
          sampleInputs(index + 1, partitions, next);
        },
        this::fail);
  }

  /** Reads the inputs once for each range, so that only one output page is in memory. */
  private void writeRanges(List<Long> boundaries) {
    if (boundaries.size() == 1) {
      writer = null;
      status = Status.FINISHED;
      memory.release();
      onEnded.accept(null);
      return;
    }
    IdRunWriter rangeWriter =
        writerFactory.createWriter(
            run -> {
              if (run.getPagesCount() > 0) {
                outputs.add(run);
              }
              writeRanges(boundaries.subList(1, boundaries.size()));
            },
            this::fail);
    writer = rangeWriter;
    inputs.forEach(rangeWriter::addRun);
    rangeWriter.selectTimestamps(boundaries.get(0), boundaries.get(1));
    rangeWriter.start(() -> status == Status.ABORTED);
  }

  private void fail(PageFailure failure) {
    if (status == Status.RUNNING) {
      cancel();
      onEnded.accept(failure);
    }
  }

  /** Deletes the outputs, which no checkpoint may have published. */
  void cancel() {
    status = Status.ABORTED;
    memory.release();
    outputs.forEach(run -> pages.delete(PageAddress.listFilters(key, run)));
    if (writer != null) {
      writer.cancel();
    }
  }

  Status getStatus() {
    return status;
  }

  List<IdRun> getOutputs() {
    return outputs;
  }

  /** Returns the timestamp below which the outputs lack ids of the inputs, or 0. */
  public long getFloorMillis() {
    return floorMillis;
  }

  /** Returns the pages that are stored, or being stored. */
  Stream<PageAddress> streamWrittenPages() {
    return Stream.concat(
        outputs.stream().flatMap(run -> PageAddress.listFilters(key, run).stream()),
        writer == null ? Stream.empty() : writer.getWrittenPages().stream());
  }
}
