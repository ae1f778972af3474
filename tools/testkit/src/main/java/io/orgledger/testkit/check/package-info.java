/**
 * Verifies the promises from recorded histories and the emulator's audit trail. It uses the
 * replica's decoders, and none of its protocol logic.
 */
package io.orgledger.testkit.check;
