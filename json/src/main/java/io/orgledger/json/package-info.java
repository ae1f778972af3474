/** JSON input and output, and the form of invoices and jobs that the HTTP API and backups share. */
package io.orgledger.json;
