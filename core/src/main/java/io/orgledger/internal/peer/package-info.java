/** The table of members, and the monitored links to them. */
package io.orgledger.internal.peer;
