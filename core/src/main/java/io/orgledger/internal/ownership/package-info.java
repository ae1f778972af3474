/** Routing of requests, and the life of a round: takeover, serving, checkpoints and handoff. */
package io.orgledger.internal.ownership;
