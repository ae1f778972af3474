package io.orgledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.internal.base.WriteStage;
import io.orgledger.internal.base.WriteTiming;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.internal.routing.TimedWrite;
import io.orgledger.internal.routing.WriteTimer;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file of {@code --timing-log}. Each second adds these lines with one write, so that replicas
 * can share a file. They start with a Unix time in seconds, and their names are URL-encoded.
 *
 * <pre>
 * TIME stages NAME...
 * TIME process REPLICA COUNTER=INCREASE...
 * START_TIME write ENTRY HOLDER WRITER|- KEY WEIGHT MICROSECONDS_OF_EACH_STAGE...
 * </pre>
 */
final class TimingLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TimingLog.class);
  private static final int INTERVAL_MILLIS = 1000;

  /** The logged counters, each with the prefix of the series that it sums. */
  private static final Map<String, String> SERIES_PREFIXES =
      Map.ofEntries(
          Map.entry("saved_writes", "saved_writes_total"),
          Map.entry("forwards", "forwards_total"),
          Map.entry("refusals", "refused_requests_total"),
          Map.entry("takeovers", "takeovers_total"),
          Map.entry("segments", "stream_segments_total"),
          Map.entry("fallbacks", "stream_fallbacks_total"),
          Map.entry("grants", "stream_grants_total"),
          Map.entry("suspicions", "suspicions_total"),
          Map.entry("seals", "seals_total"),
          Map.entry("weight_reductions", "weight_reductions_total"),
          Map.entry("withdrawals", "withdrawals_total"),
          Map.entry("key_assignments", "key_assignments_total"),
          Map.entry("store_requests", "store_requests_total"),
          Map.entry("store_bytes_sent", "store_bytes_total{direction=\"sent\"}"),
          Map.entry("peer_messages", "peer_messages_sent_total"),
          Map.entry("peer_bytes_sent", "peer_bytes_sent_total"));

  private final OutputStream output;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<String, Long> previousCounters = new HashMap<>();
  private final RandomGenerator random = new SplittableRandom();

  /** A write that represents {@code weight} writes of a similar latency. */
  record Sample(TimedWrite write, long weight) {}

  private record EngineSample(List<TimedWrite> writes, long threadCpuNanos) {}

  TimingLog(Path file) throws IOException {
    output = new FileOutputStream(file.toFile(), /* append= */ true);
  }

  /** Appends to the file just after every whole second. */
  void start(EmbeddedReplica replica) {
    // Starts the collection, so that the writes until the first line are not lost.
    var unusedWrites = replica.inspectWriteTimers(WriteTimer::takeWrites);
    var unused =
        timer.scheduleAtFixedRate(
            () -> appendSecond(replica),
            INTERVAL_MILLIS - System.currentTimeMillis() % INTERVAL_MILLIS,
            INTERVAL_MILLIS,
            MILLISECONDS);
  }

  @Override
  public void close() throws IOException {
    timer.shutdownNow();
    synchronized (output) {
      output.close();
    }
  }

  /**
   * Selects the slowest write, the next one, one of the next two, one of the next four and so on,
   * each with the weight of its group. Weighted figures are unbiased, and the tail stays exact.
   */
  static List<Sample> selectSamples(List<TimedWrite> writes, RandomGenerator random) {
    List<TimedWrite> sorted = new ArrayList<>(writes);
    sorted.sort(Comparator.comparingLong(write -> -write.timing().getTotalNanos()));
    List<Sample> samples = new ArrayList<>();
    for (int start = 0, end = 1; start < sorted.size(); start = end, end *= 2) {
      long weight = 0;
      TimedWrite selected = sorted.get(start);
      for (TimedWrite write : sorted.subList(start, Math.min(end, sorted.size()))) {
        weight += write.timing().getWeight();
        selected = random.nextLong(weight) < write.timing().getWeight() ? write : selected;
      }
      samples.add(new Sample(selected, weight));
    }
    return samples;
  }

  private void appendSecond(EmbeddedReplica replica) {
    try {
      byte[] lines = formatSecond(replica).getBytes(UTF_8);
      synchronized (output) {
        if (!timer.isShutdown()) {
          output.write(lines);
        }
      }
    } catch (CompletionException e) {
      LOG.debug("The timing log omits a second of a stalled or stopped replica", e);
    } catch (IOException e) {
      LOG.warn("The timing log has ended: {}", e.getMessage());
      timer.shutdown();
    }
  }

  private String formatSecond(EmbeddedReplica replica) {
    var threads = ManagementFactory.getThreadMXBean();
    List<EngineSample> engines =
        replica
            .inspectWriteTimers(
                writes -> new EngineSample(writes.takeWrites(), threads.getCurrentThreadCpuTime()))
            .join();
    String name = replica.getName();
    StringBuilder text = new StringBuilder();
    BigDecimal time = BigDecimal.valueOf(System.currentTimeMillis(), 3);
    if (previousCounters.isEmpty()) {
      text.append(time).append(" stages");
      WriteTiming.STAGES.forEach(stage -> text.append(' ').append(stage.getLabel()));
      text.append('\n');
    }
    text.append(time).append(" process ").append(URLEncoder.encode(name, UTF_8));
    readCounters(replica.getMetrics().join(), engines)
        .forEach(
            (counter, value) -> {
              long increase = value - previousCounters.getOrDefault(counter, 0L);
              previousCounters.put(counter, value);
              if (increase != 0) {
                text.append(' ').append(counter).append('=').append(increase);
              }
            });
    text.append('\n');
    // The writes that waited for a key are too few for a common sample.
    List<TimedWrite> ordinaryWrites = new ArrayList<>();
    List<TimedWrite> blockedWrites = new ArrayList<>();
    for (EngineSample engine : engines) {
      for (TimedWrite write : engine.writes()) {
        (write.timing().hasWaitedForKey() ? blockedWrites : ordinaryWrites).add(write);
      }
    }
    selectSamples(ordinaryWrites, random).forEach(sample -> appendWrite(text, name, sample));
    selectSamples(blockedWrites, random).forEach(sample -> appendWrite(text, name, sample));
    return text.toString();
  }

  private static Map<String, Long> readCounters(
      SortedMap<String, Long> metrics, List<EngineSample> engines) {
    Map<String, Long> counters = new LinkedHashMap<>();
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    counters.put("uptime_ms", ManagementFactory.getRuntimeMXBean().getUptime());
    counters.put("cpu_ms", cpuTime.toMillis());
    counters.put(
        "protocol_cpu_ms",
        NANOSECONDS.toMillis(engines.stream().mapToLong(EngineSample::threadCpuNanos).sum()));
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      counters.merge("gc_ms", collector.getCollectionTime(), Long::sum);
    }
    SERIES_PREFIXES.forEach(
        (counter, prefix) -> {
          for (long value : metrics.subMap(prefix, prefix + Character.MAX_VALUE).values()) {
            counters.merge(counter, value, Long::sum);
          }
        });
    return counters;
  }

  private static void appendWrite(StringBuilder text, String replicaName, Sample sample) {
    TimedWrite write = sample.write();
    long startMillis = write.endWallMillis() - NANOSECONDS.toMillis(write.timing().getTotalNanos());
    text.append(BigDecimal.valueOf(startMillis, 3)).append(" write");
    String holder = write.holder().isEmpty() ? replicaName : write.holder();
    String writer = write.writer().isEmpty() ? "-" : write.writer();
    for (String name : List.of(replicaName, holder, writer, write.key())) {
      text.append(' ').append(URLEncoder.encode(name, UTF_8));
    }
    text.append(' ').append(sample.weight());
    for (WriteStage stage : WriteTiming.STAGES) {
      text.append(' ').append(NANOSECONDS.toMicros(write.timing().getNanos(stage)));
    }
    text.append('\n');
  }
}
