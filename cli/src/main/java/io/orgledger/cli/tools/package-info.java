/** The commands that run the emulator, local clusters, benchmarks and fault tests. */
package io.orgledger.cli.tools;
