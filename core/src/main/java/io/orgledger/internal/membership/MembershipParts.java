package io.orgledger.internal.membership;

/** The components that last as long as the process, across all of its logs. */
record MembershipParts(
    MembershipContext context,
    ViewPublisher publisher,
    Overlay overlay,
    PeerLinks links,
    LogSealer sealer,
    MemberDirectory directory,
    LivenessChallenge challenge) {}
