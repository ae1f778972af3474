/** A black-box test of the guarantees, through the HTTP API and the command line only. */
package io.orgledger.acceptance;
