package io.orgledger.internal.base;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only place that logs, counts and lists a replica's {@link Problem}s. Like a gauge, a source
 * is asked for its current state, so no problem needs to be withdrawn.
 */
public final class ProblemRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProblemRegistry.class);
  private static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long LOG_INTERVAL_NANOS = MINUTES.toNanos(10);
  private static final int MAX_DESCRIPTION_COUNT = 10;

  /** Passes its current problems to {@code sink}. */
  public interface Source {
    void listProblems(Consumer<Problem> sink);
  }

  private static final class KindState {
    List<Problem> problems = List.of();
    long episodeCount;
    long lastLogNanos;
  }

  private final Map<String, Source> sources = new TreeMap<>();
  private final Map<Problem.Kind, KindState> states = new EnumMap<>(Problem.Kind.class);

  /** Adds or replaces a source. */
  public void setSource(String name, Source source) {
    sources.put(name, source);
  }

  /** Polls the sources from now on. A kind is logged when it appears, and again while it lasts. */
  public void pollSources(Scheduler scheduler) {
    List<Problem> current = new ArrayList<>();
    sources.values().forEach(source -> source.listProblems(current::add));
    for (Problem.Kind kind : Problem.Kind.values()) {
      KindState state = getState(kind);
      boolean isNew = state.problems.isEmpty();
      state.problems = current.stream().filter(problem -> problem.kind() == kind).toList();
      if (!state.problems.isEmpty()
          && (isNew || scheduler.getNanos() - state.lastLogNanos >= LOG_INTERVAL_NANOS)) {
        state.episodeCount += isNew ? 1 : 0;
        state.lastLogNanos = scheduler.getNanos();
        LOGGER.warn(
            "{} (problem={} count={})",
            state.problems.get(0).description(),
            kind.getLabel(),
            state.problems.size());
      }
    }
    scheduler.schedule(POLL_INTERVAL_NANOS, () -> pollSources(scheduler));
  }

  /** Returns the problems of {@code key}, followed by those of the whole replica. */
  public List<String> describeProblems(String key) {
    List<String> descriptions = new ArrayList<>();
    for (KindState state : states.values()) {
      for (Problem problem : state.problems) {
        if (key.equals(problem.key())) {
          descriptions.add(0, problem.description());
        } else if (problem.key() == null && descriptions.size() < MAX_DESCRIPTION_COUNT) {
          descriptions.add(problem.description());
        }
      }
    }
    return descriptions;
  }

  long getProblemCount(Problem.Kind kind) {
    return getState(kind).problems.size();
  }

  /** Returns how often {@code kind} has appeared. */
  long getEpisodeCount(Problem.Kind kind) {
    return getState(kind).episodeCount;
  }

  private KindState getState(Problem.Kind kind) {
    return states.computeIfAbsent(kind, unused -> new KindState());
  }
}
