/** The record of everything that clients sent and received. */
package io.orgledger.acceptance.history;
