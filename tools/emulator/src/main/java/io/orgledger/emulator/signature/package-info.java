/** AWS Signature Version 4, shared by the server and the admin client. */
package io.orgledger.emulator.signature;
