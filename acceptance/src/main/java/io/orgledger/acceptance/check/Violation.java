package io.orgledger.acceptance.check;

/** A broken guarantee, with the evidence. */
public record Violation(Guarantee guarantee, String detail) {}
