/** The simplest correct engine, which later versions are measured against: one put per commit. */
package io.orgledger.internal.baseline;
