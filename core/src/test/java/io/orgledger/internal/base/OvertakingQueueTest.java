package io.orgledger.internal.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An upper-case letter is a bulk element. */
class OvertakingQueueTest {
  private final OvertakingQueue<Character> queue = new OvertakingQueue<>();

  @Test
  void letsOneElementOvertakeEachBulkElement() {
    addElements("ABCDefghij");

    assertThat(removeElements()).isEqualTo("eAfBgChDij");
  }

  @Test
  void letsNoBulkElementOvertake() {
    addElements("abcDEf");

    assertThat(removeElements()).isEqualTo("abcfDE");
  }

  @Test
  void continuesAfterRemovalOfOvertakenElement() {
    addElements("Abc");
    assertThat(queue.remove()).isEqualTo('b');

    assertThat(queue.removeMatching(Character::isUpperCase)).containsExactly('A');

    assertThat(removeElements()).isEqualTo("c");
  }

  private void addElements(String letters) {
    letters.chars().forEach(letter -> queue.add((char) letter, Character.isUpperCase(letter)));
  }

  private String removeElements() {
    var letters = new StringBuilder();
    while (!queue.isEmpty()) {
      letters.append(queue.remove());
    }
    return letters.toString();
  }
}
