/** The production event loop, and the futures and callbacks that leave it. */
package io.orgledger.internal.loop;
