/**
 * The commit stream: a write-ahead buffer of slots that several logs share in front of their roots
 * (safety rules 13 to 19).
 */
package io.orgledger.internal.stream;
