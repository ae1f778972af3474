/** An S3 emulator with durable storage, latency models, fault injection and an audit trail. */
package io.orgledger.emulator;
