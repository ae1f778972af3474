/** Checks a recorded history against each guarantee. */
package io.orgledger.acceptance.check;
