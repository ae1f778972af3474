/** The JSON form of the requests and answers that only the HTTP API has. */
package io.orgledger.server.json;
