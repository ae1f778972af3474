package io.orgledger.api;

/**
 * One entry of a key's state.
 *
 * @param name the entry's name
 * @param value a copy of its value
 */
public record Entry(String name, byte[] value) {}
