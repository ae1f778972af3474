/**
 * The simulated application, and the checkers that judge a run. The checkers share only the message
 * definitions and the object frame with the code under test.
 */
package io.orgledger.testkit.simulation.model;
