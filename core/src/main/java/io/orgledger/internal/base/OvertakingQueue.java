package io.orgledger.internal.base;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * A FIFO queue, except that one other element may overtake each bulk element. So a burst of bulk
 * elements hardly delays the others, and those cannot starve it. Not thread-safe.
 */
public final class OvertakingQueue<T> {
  private final Queue<Element<T>> bulkElements = new ArrayDeque<>();
  private final Queue<Element<T>> otherElements = new ArrayDeque<>();
  private long nextSequence;

  /** The first bulk element has been overtaken since it became the first. */
  private boolean isOvertaken;

  private record Element<T>(T value, long sequence) {}

  public void add(T value, boolean isBulk) {
    (isBulk ? bulkElements : otherElements).add(new Element<>(value, nextSequence++));
  }

  /** Returns the element that {@link #remove} would return. */
  public T element() {
    return selectQueue().element().value();
  }

  public T remove() {
    Element<T> bulk = bulkElements.peek();
    Element<T> removed = selectQueue().remove();
    isOvertaken = bulk != null && bulk.sequence() < removed.sequence();
    return removed.value();
  }

  /** Removes and returns the elements that match {@code filter}. */
  public List<T> removeMatching(Predicate<T> filter) {
    List<T> removed = new ArrayList<>();
    for (Queue<Element<T>> elements : List.of(bulkElements, otherElements)) {
      elements.removeIf(element -> filter.test(element.value()) && removed.add(element.value()));
    }
    isOvertaken &= removed.isEmpty();
    return removed;
  }

  public int size() {
    return bulkElements.size() + otherElements.size();
  }

  public boolean isEmpty() {
    return size() == 0;
  }

  private Queue<Element<T>> selectQueue() {
    return otherElements.isEmpty() || isOvertaken ? bulkElements : otherElements;
  }
}
