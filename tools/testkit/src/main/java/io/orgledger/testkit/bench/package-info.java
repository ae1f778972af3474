/** A benchmark run: preloading, faults, resource usage, verification from the store, the report. */
package io.orgledger.testkit.bench;
