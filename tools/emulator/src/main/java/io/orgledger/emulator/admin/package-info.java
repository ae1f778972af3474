/** The types of the {@code /_admin} API, and its client. */
package io.orgledger.emulator.admin;
