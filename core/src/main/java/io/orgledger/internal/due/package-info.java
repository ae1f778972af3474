/** The due index, which has custody of the idle keys that have later work. */
package io.orgledger.internal.due;
