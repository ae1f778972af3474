/**
 * Checks the safety rules on each put and deletion that a store accepts, whether it is simulated or
 * an emulator's. It shares only the message definitions and the object frame with the code under
 * test.
 */
package io.orgledger.testkit.audit;
