package io.orgledger.backup;

/** Observes an import or export. Both methods may be called on any thread. */
public interface BackupListener {
  /** Receives the cause for a line or organization that is left out, or a warning. */
  void onProblem(String message);

  /** Receives the number of organizations processed so far. */
  void onProgress(long orgCount);
}
