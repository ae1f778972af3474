/** A seeded mix of large, concurrent and slow requests on every route, and its checks. */
package io.orgledger.acceptance.soak;
