/** The clients, the mock payment provider, and the phases of a run. */
package io.orgledger.acceptance.workload;
