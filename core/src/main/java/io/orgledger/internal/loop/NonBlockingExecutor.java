package io.orgledger.internal.loop;

import java.util.concurrent.Executor;

/** An executor whose {@code execute} neither blocks nor runs a task, so any thread may call it. */
public interface NonBlockingExecutor extends Executor {}
