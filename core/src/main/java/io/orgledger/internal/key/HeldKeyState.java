package io.orgledger.internal.key;

import org.jspecify.annotations.Nullable;

/**
 * The life cycle of a held key. A key whose release is requested goes on serving, and may load its
 * state for that, until the log builds the batch that has the release, or the round ends early.
 */
enum HeldKeyState {
  /** The state is in memory. A round starts here. */
  LOADED,
  CHECKPOINTING,
  /** Only the encoded writes that the head lacks are in memory. */
  UNLOADED,
  LOADING,
  /** The successor needs the head's final ETag, so the release waits for the running checkpoint. */
  RELEASE_DEFERRED,
  RELEASING,
  RELEASING_UNLOADED,
  RELEASING_LOADING,
  /** The round has ended, and the key has left its table. */
  RELEASED;

  enum Event {
    START_CHECKPOINT,
    FINISH_CHECKPOINT,
    UNLOAD,
    START_LOAD,
    FINISH_LOAD,
    ABORT_LOAD,
    REQUEST_RELEASE,
    END_ROUND
  }

  /** Returns the state after {@code event}, or null if this state does not allow it. */
  @Nullable HeldKeyState findNext(Event event) {
    return switch (event) {
      case START_CHECKPOINT -> this == LOADED ? CHECKPOINTING : null;
      case FINISH_CHECKPOINT ->
          switch (this) {
            case CHECKPOINTING -> LOADED;
            case RELEASE_DEFERRED -> RELEASING;
            default -> null;
          };
      case UNLOAD -> this == LOADED ? UNLOADED : null;
      case START_LOAD ->
          switch (this) {
            case UNLOADED -> LOADING;
            case RELEASING_UNLOADED -> RELEASING_LOADING;
            default -> null;
          };
      case FINISH_LOAD ->
          switch (this) {
            case LOADING -> LOADED;
            case RELEASING_LOADING -> RELEASING;
            default -> null;
          };
      case ABORT_LOAD ->
          switch (this) {
            case LOADING -> UNLOADED;
            case RELEASING_LOADING -> RELEASING_UNLOADED;
            case RELEASED -> RELEASED;
            default -> null;
          };
      case REQUEST_RELEASE ->
          switch (this) {
            case LOADED -> RELEASING;
            case CHECKPOINTING -> RELEASE_DEFERRED;
            case UNLOADED -> RELEASING_UNLOADED;
            case LOADING -> RELEASING_LOADING;
            default -> null;
          };
      case END_ROUND ->
          switch (this) {
            case RELEASING, RELEASING_UNLOADED, RELEASING_LOADING -> RELEASED;
            default -> null;
          };
    };
  }
}
