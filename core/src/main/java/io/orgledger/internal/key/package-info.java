/** The keys that one log holds: their requests, timers, checkpoints and memory. */
package io.orgledger.internal.key;
