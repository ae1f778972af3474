package io.orgledger.cli;

/** What {@code resume} finds for an organization that {@code --except} names. */
enum PauseState {
  ABSENT,
  PAUSED,
  RUNNING,
  UNREADABLE;

  static PauseState of(long version, boolean isPaused) {
    if (version == 0) {
      return ABSENT;
    }
    return isPaused ? PAUSED : RUNNING;
  }
}
