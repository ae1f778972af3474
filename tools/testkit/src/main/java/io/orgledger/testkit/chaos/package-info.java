/** Injects faults into real processes under load, and records what their clients observe. */
package io.orgledger.testkit.chaos;
