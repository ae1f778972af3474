/** Local processes, and the faults that are injected into them. */
package io.orgledger.acceptance.fault;
