/** The {@code orgledger} command: flags, output and exit codes, with one class per subcommand. */
package io.orgledger.cli;
