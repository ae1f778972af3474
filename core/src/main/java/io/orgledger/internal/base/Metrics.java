package io.orgledger.internal.base;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's counters, gauges, problems and tracer, confined to the protocol thread. A series
 * has a Prometheus name without the product prefix, such as {@code
 * seals_total{reason="suspected"}}.
 */
public final class Metrics {
  private final Map<String, Counter> counters;
  private final Map<String, LongSupplier> gauges;
  private Supplier<List<MemoryBudget.Account>> accounts = List::of;

  private final ProblemRegistry problems;
  private final @Nullable Lifetime lifetime;
  private final @Nullable Tracer tracer;

  /** A value that only grows. */
  public static final class Counter {
    private long value;

    public void increment() {
      value++;
    }

    public void add(long amount) {
      value += amount;
    }

    public long getValue() {
      return value;
    }
  }

  public Metrics() {
    this(null);
  }

  public Metrics(@Nullable Tracer tracer) {
    this.tracer = tracer;
    counters = new TreeMap<>();
    gauges = new TreeMap<>();
    problems = new ProblemRegistry();
    lifetime = null;
  }

  private Metrics(Metrics parent, Lifetime lifetime) {
    counters = parent.counters;
    gauges = parent.gauges;
    problems = parent.problems;
    tracer = parent.tracer;
    this.lifetime = lifetime;
  }

  /** Returns a view whose gauges become 0, and drop their sources, when {@code scope} closes. */
  public Metrics createScopedView(Lifetime scope) {
    return new Metrics(this, scope);
  }

  /** Returns the counter of {@code series}, whose name ends in {@code _total}. */
  public Counter getCounter(String series) {
    return counters.computeIfAbsent(series, unused -> new Counter());
  }

  /** Adds or replaces a gauge. */
  public void setGauge(String series, LongSupplier source) {
    gauges.put(series, source);
    if (lifetime != null) {
      lifetime.runOnClose(() -> gauges.replace(series, source, () -> 0));
    }
  }

  /** Adds the series of {@code memory}, including those of accounts that are created later. */
  public void setMemoryBudget(MemoryBudget memory) {
    setGauge("memory_limit_bytes", memory::getLimitBytes);
    accounts = memory::getAccounts;
  }

  /** Returns null if tracing is off. */
  public @Nullable Tracer findTracer() {
    return tracer;
  }

  public ProblemRegistry getProblems() {
    return problems;
  }

  /** Adds the series of the problems, and starts to poll their sources. */
  public void startProblemPolling(Scheduler scheduler) {
    for (Problem.Kind kind : Problem.Kind.values()) {
      String labels = "{kind=\"" + kind.getLabel() + "\"}";
      setGauge("problems" + labels, () -> problems.getProblemCount(kind));
      setGauge("problem_episodes_total" + labels, () -> problems.getEpisodeCount(kind));
    }
    problems.pollSources(scheduler);
  }

  public SortedMap<String, Long> getValues() {
    SortedMap<String, Long> values = new TreeMap<>();
    counters.forEach((series, counter) -> values.put(series, counter.value));
    gauges.forEach((series, source) -> values.put(series, source.getAsLong()));
    for (MemoryBudget.Account account : accounts.get()) {
      String labels = "{account=\"" + account.getName() + "\"}";
      values.put("memory_reserved_bytes" + labels, account.getHeldBytes());
      values.put("memory_refusals_total" + labels, account.getRefusalCount());
    }
    return values;
  }
}
