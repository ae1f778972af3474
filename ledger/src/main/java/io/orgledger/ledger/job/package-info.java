/** One-time and cron jobs, built on the library's timers. */
package io.orgledger.ledger.job;
