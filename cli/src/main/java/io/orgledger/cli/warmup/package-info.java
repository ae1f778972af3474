/** The run on temporary replicas that has the JVM compile the hot paths before a replica joins. */
package io.orgledger.cli.warmup;
