package io.orgledger.internal.requestid;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.page.IdBlockCodec;
import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.page.Page;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.PageCodec;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.QuotientFilter;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.IdFilter;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.PageFrame;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Merges runs and sorted records into a new run. It holds one page of each input and of the output,
 * and returns to the event loop after each page. It omits the results and hashes of versions below
 * {@code erasedVersion}. A failed or cancelled writer deletes its pages.
 */
public final class IdRunWriter {
  private static final long EXHAUSTED = -1;

  private final String key;
  private final long erasedVersion;
  private final long hashlessVersion;
  private final Scheduler scheduler;
  private final PageStore pages;
  private final StateSettings settings;
  private final Consumer<IdRun> onWritten;
  private final Consumer<PageFailure> onFailure;
  private final IdRun.Builder run;
  private final List<Input> inputs = new ArrayList<>();
  private final List<PageAddress> writtenPages = new ArrayList<>();
  private IdRecords output = new IdRecords(0);
  private long remainingBytes;
  private long targetBytes;
  private long fromMillis = StoredRequest.NO_TIMESTAMP;
  private long toMillis = Long.MAX_VALUE;
  private long firstResultVersion = Long.MAX_VALUE;
  private BooleanSupplier isAbandoned = () -> false;
  private boolean cancelled;

  private record EncodedPage(IdRun.Page reference, PageStore.NewPage object) {}

  /** A position in a sorted input. */
  private static final class Input {
    final Iterator<PageAddress> unreadPages;
    IdRecords records;
    int index;
    long sortKey;

    Input(IdRecords records, List<PageAddress> pages) {
      this.records = records;
      this.unreadPages = pages.iterator();
      seek(0);
    }

    void seek(int newIndex) {
      index = newIndex;
      sortKey = index < records.getCount() ? records.getSortKey(index) : EXHAUSTED;
    }
  }

  public IdRunWriter(
      String key,
      long round,
      long erasedVersion,
      Scheduler scheduler,
      PageStore pages,
      StateSettings settings,
      Consumer<IdRun> onWritten,
      Consumer<PageFailure> onFailure) {
    this.key = key;
    this.erasedVersion = erasedVersion;
    this.scheduler = scheduler;
    this.pages = pages;
    this.settings = settings;
    this.onWritten = onWritten;
    this.onFailure = onFailure;
    this.run = IdRun.newBuilder().setRound(round);
    hashlessVersion = erasesHashes(pages) ? erasedVersion : 0;
    run.setHashlessVersion(hashlessVersion);
  }

  /** Adds an input. Inputs are added oldest first. */
  public void addRun(IdRun input) {
    addInput(
        new Input(new IdRecords(0), PageAddress.listFilters(key, input)),
        input.getSizeBytes(),
        input.getFirstFlushSeconds(),
        input.getLastFlushSeconds());
  }

  public void addRecords(IdRecords sorted, long flushSeconds) {
    addInput(new Input(sorted, List.of()), sorted.getSizeBytes(), flushSeconds, flushSeconds);
  }

  private void addInput(Input input, long sizeBytes, long firstSeconds, long lastSeconds) {
    if (inputs.isEmpty()) {
      run.setFirstFlushSeconds(firstSeconds);
    }
    run.setLastFlushSeconds(Math.max(run.getLastFlushSeconds(), lastSeconds));
    inputs.add(input);
    remainingBytes += sizeBytes;
  }

  /**
   * Keeps the timestamps from {@code newFromMillis} up to but excluding {@code newToMillis}. Unless
   * that range includes {@link StoredRequest#NO_TIMESTAMP}, the inputs must be old, and all added.
   */
  void selectTimestamps(long newFromMillis, long newToMillis) {
    fromMillis = newFromMillis;
    toMillis = newToMillis;
    if (fromMillis != StoredRequest.NO_TIMESTAMP) {
      // The time of the newest input would hide the older ids from the search for collisions.
      run.setFirstFlushSeconds(0).setLastFlushSeconds(0);
    }
  }

  private void includeTimestamp(long millis) {
    if (!run.hasMinTimestampMillis() || millis < run.getMinTimestampMillis()) {
      run.setMinTimestampMillis(millis);
    }
    if (!run.hasMaxTimestampMillis() || millis > run.getMaxTimestampMillis()) {
      run.setMaxTimestampMillis(millis);
    }
  }

  /** Returns whether {@code run} may have the result of a version below {@code erasedVersion}. */
  public static boolean hasErasedResults(IdRun run, long erasedVersion) {
    long firstVersion = run.hasFirstResultVersion() ? run.getFirstResultVersion() : 1;
    return firstVersion != 0 && firstVersion < erasedVersion;
  }

  /**
   * Returns whether an erasure removes request hashes, which would confirm a guess of the content.
   */
  public static boolean erasesHashes(PageStore pages) {
    return pages.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4);
  }

  /** Like {@link #hasErasedResults}, but also for hashes if {@link #erasesHashes} holds. */
  public static boolean hasErasedContent(IdRun run, long erasedVersion, PageStore pages) {
    return hasErasedResults(run, erasedVersion)
        || (run.getHashlessVersion() < Math.min(erasedVersion, run.getLastVersion() + 1)
            && erasesHashes(pages));
  }

  /** Writes the run, or fails at the first put after {@code isAbandoned} holds. */
  public void start(BooleanSupplier isAbandoned) {
    this.isAbandoned = isAbandoned;
    startPage();
    scheduler.execute(this::advance);
  }

  /** Returns the pages that are stored, or being stored. */
  List<PageAddress> getWrittenPages() {
    return writtenPages;
  }

  /** Stops without a callback, once the request in flight has ended. */
  void cancel() {
    cancelled = true;
  }

  private void startPage() {
    long maxBytes = (long) settings.idPageCount() * IdRecords.RECORD_BYTES;
    long pageCount = Math.max(1, (remainingBytes + maxBytes - 1) / maxBytes);
    targetBytes = Math.max(0, remainingBytes + pageCount - 1) / pageCount;
    output = new IdRecords((int) (targetBytes / IdRecords.RECORD_BYTES) + 1);
  }

  private void advance() {
    long pageId = pages.createPageId();
    scheduler.computeAsync(
        () -> mergeInputs(pageId),
        nextStep -> {
          if (cancelled) {
            pages.delete(writtenPages);
          } else {
            nextStep.run();
          }
        });
  }

  /**
   * Merges until a page must be read or written, and returns that step for the protocol thread. It
   * may run on any thread, since nothing else uses the inputs and the output meanwhile.
   */
  private Runnable mergeInputs(long pageId) {
    Input[] sources = inputs.toArray(new Input[0]);
    while (true) {
      Input next = null;
      for (Input input : sources) {
        if (input.sortKey != EXHAUSTED) {
          next = next == null || input.sortKey < next.sortKey ? input : next;
        } else if (input.unreadPages.hasNext()) {
          return () -> readPage(input);
        }
      }
      if (next == null && output.getCount() == 0) {
        run.setFirstResultVersion(firstResultVersion == Long.MAX_VALUE ? 0 : firstResultVersion);
        return () -> onWritten.accept(run.build());
      }
      if (next == null || isPageComplete(next.sortKey)) {
        EncodedPage page = encodePage(pageId);
        return () -> writePage(page);
      }
      appendRecord(next.records, next.index);
      next.seek(next.index + 1);
    }
  }

  private void appendRecord(IdRecords source, int index) {
    long timestampMillis = source.getTimestampMillis(index);
    if (timestampMillis < fromMillis || timestampMillis >= toMillis) {
      return;
    }
    if (timestampMillis != StoredRequest.NO_TIMESTAMP) {
      includeTimestamp(timestampMillis);
    }
    long version = source.getVersion(index);
    if (version > run.getLastVersion()) {
      run.setLastVersion(version);
    }
    if (version >= erasedVersion) {
      output.append(source, index);
    } else {
      output.appendWithoutResult(source, index);
      if (version < hashlessVersion) {
        output.removeLastHash();
      }
      remainingBytes -= source.getSizeBytes(index) - IdRecords.RECORD_BYTES;
    }
  }

  /** Equal keys stay in one page, because a lookup searches only one. */
  private boolean isPageComplete(long nextKey) {
    return output.getCount() > 0
        && output.getSizeBytes() >= targetBytes
        && output.getSortKey(output.getCount() - 1) != nextKey;
  }

  private void readPage(Input input) {
    pages.read(
        input.unreadPages.next().toIdPage(),
        page -> {
          input.records = (IdRecords) page;
          input.seek(0);
          scheduler.execute(this::advance);
        },
        this::fail);
  }

  private EncodedPage encodePage(long pageId) {
    long pageResultVersion = output.findFirstResultVersion();
    firstResultVersion = Math.min(firstResultVersion, pageResultVersion);
    boolean hasResults = pageResultVersion != Long.MAX_VALUE;
    IdFilter.Builder filter = QuotientFilter.encode(output);
    ByteString blocks = encodeBlocks(pageId, filter);
    ByteString filterFrame =
        PageCodec.encodeFrame(pageId, PageFrame.newBuilder().setFilter(filter));
    IdRun.Page page =
        IdRun.Page.newBuilder()
            .setPageId(pageId)
            .setFirstKey(filter.getFirstKey())
            .setFilterLength(filterFrame.size())
            .build();
    PageAddress address = PageAddress.ofFilter(key, run.getRound(), page);
    Page contents;
    try {
      contents = PageCodec.decode(address, filterFrame);
    } catch (CorruptObjectException e) {
      throw new IllegalStateException("key " + key + ": encoded an invalid filter", e);
    }
    return new EncodedPage(
        page,
        new PageStore.NewPage(
            address, contents, filterFrame.concat(blocks), /* isErasable= */ hasResults));
  }

  private void writePage(EncodedPage page) {
    run.addPages(page.reference()).setSizeBytes(run.getSizeBytes() + output.getSizeBytes());
    remainingBytes -= output.getSizeBytes();
    writtenPages.add(page.object().address());
    startPage();
    pages.write(page.object(), isAbandoned, this::advance, this::fail);
  }

  private void fail(PageFailure failure) {
    pages.delete(writtenPages);
    if (!cancelled) {
      onFailure.accept(failure);
    }
  }

  /** Returns the block frames of the output, and adds their sizes to {@code filter}. */
  private ByteString encodeBlocks(long pageId, IdFilter.Builder filter) {
    long blockBytes = (long) settings.idBlockCount() * IdRecords.RECORD_BYTES;
    List<ByteString> frames = new ArrayList<>();
    int start = 0;
    while (start < output.getCount()) {
      int end = start;
      long sizeBytes = 0;
      while (end < output.getCount() && sizeBytes < blockBytes) {
        sizeBytes += output.getSizeBytes(end++);
      }
      ByteString frame =
          PageCodec.encodeFrame(
              pageId,
              PageFrame.newBuilder().setBlock(IdBlockCodec.encodeBlock(output, start, end)));
      filter.addBlockIdCounts(end - start).addBlockLengths(frame.size());
      frames.add(frame);
      start = end;
    }
    return ByteString.copyFrom(frames);
  }
}
