package io.orgledger.internal.embedded;

import com.sun.management.ThreadMXBean;
import io.orgledger.internal.quarantine.InvocationCostSampler.ThreadUsage;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;

/** Observes the protocol thread from another thread. */
record ThreadProbe(Thread thread) {

  ThreadUsage readUsage() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long id = thread.getId();
    // Without a stack depth this needs no safepoint.
    ThreadInfo info = threads.getThreadInfo(id);
    return new ThreadUsage(
        threads.getThreadCpuTime(id),
        threads.getThreadAllocatedBytes(id),
        info != null && (info.getThreadState() != Thread.State.RUNNABLE || info.isInNative()));
  }

  /** Returns the thread's stack in the form that loggers print. */
  Throwable captureStack() {
    Throwable stack = new Throwable("stack of " + thread.getName());
    stack.setStackTrace(thread.getStackTrace());
    return stack;
  }
}
