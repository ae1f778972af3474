/** A client that sends writes and queries straight to each key's owner, without store access. */
package io.orgledger.client;
