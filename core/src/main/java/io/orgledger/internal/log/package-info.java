/** The per-replica log: group commit on the root, runs, and reading logs and heads back. */
package io.orgledger.internal.log;
