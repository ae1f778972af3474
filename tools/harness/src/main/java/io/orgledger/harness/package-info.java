/**
 * Child processes and network links that a test can break. It depends on no product code, so the
 * acceptance test shares it and stays independent.
 */
package io.orgledger.harness;
