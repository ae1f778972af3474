/** Connects the library to the OpenTelemetry API. */
package io.orgledger.internal.tracing;
