package io.orgledger.api;

import java.time.Duration;
import java.util.List;

/**
 * What a holder knows about one key. Counts and durations are sums over the current round.
 *
 * @param holder the name of the replica that holds the key
 * @param preferredOwner the name of the rendezvous winner in the holder's view
 * @param queueDepth the number of requests that wait at the holder
 * @param stateBytes the estimated size of the entries
 * @param logBytes the estimated size of the writes since the last checkpoint
 * @param requestCount the number of requests served
 * @param loadTime time spent loading pages
 * @param executeTime time spent running commands and queries
 * @param commitTime time spent waiting for commits
 * @param forwardTime the round trip of this one request from the asked replica to the holder
 * @param handoffs the key's recent takeovers, newest first
 * @param quarantine the operations that the holder does not run on this key
 * @param problems what is stuck or slow for this key or its replica. If that keeps the holder from
 *     answering, only this list and {@code forwardTime} have values
 */
public record KeyExplanation(
    String holder,
    String preferredOwner,
    int queueDepth,
    long stateBytes,
    long logBytes,
    long requestCount,
    Duration loadTime,
    Duration executeTime,
    Duration commitTime,
    Duration forwardTime,
    List<Handoff> handoffs,
    List<Quarantine.Item> quarantine,
    List<String> problems) {}
