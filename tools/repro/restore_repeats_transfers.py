#!/usr/bin/env python3
"""Restores an export, repeats the later writes as docs/recovery.md describes for transfers, and compares the outcome.

Usage: ORGLEDGER_LAUNCHER=... restore_repeats_transfers.py. Exits with 1 if a balance or a transfer's status differs from the source's,
and with 2 if a step fails.
The export has a pending transfer whose receiver passes the amount on and is erased, one whose sender is erased, and one whose receiver
gets its entry only during the export. After it, a new organization pays another, and an organization pays its balance out and is erased.
"""
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

LAUNCHER = os.environ["ORGLEDGER_LAUNCHER"]
ADMIN_TOKEN = "local-admin-token"
ENVIRONMENT = {**os.environ, "AWS_ACCESS_KEY_ID": "local", "AWS_SECRET_ACCESS_KEY": "local-secret", "AWS_REGION": "us-east-1",
               "AWS_EC2_METADATA_DISABLED": "true", "JAVA_OPTS": "-Xmx512m -XX:TieredStopAtLevel=1"}
INITIAL_BALANCES = {"acme": 100, "broker": 0, "globex": 0, "leaver": 30, "funder": 20, "closed": 100, "heir": 1}
EXPECTED_BALANCES = {"acme": "0", "broker": None, "globex": "130", "leaver": None, "funder": "0", "closed": None, "heir": "101",
                     "newcomer": "20", "payer": "0", "payee": "101"}


def allocate_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def wait_until(condition, description):
    deadline = time.monotonic() + 90
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.1)
    raise TimeoutError(f"timeout after 90 s waiting for {description}")


class Fleet:
    """One replica with transfers, and the writes of the scenario."""

    def __init__(self, store_flags, start_process):
        self.url = f"http://127.0.0.1:{allocate_port()}"
        self.transfer_paths = {}
        self.process = start_process("replica", *store_flags, "--name", "a", "--transfers", "--admin-token", ADMIN_TOKEN,
                                     "--warm-up=false", "--http", self.url.removeprefix("http://"), "--listen", f"127.0.0.1:{allocate_port()}")
        wait_until(lambda: self.send_request("GET", "/readyz"), "a ready replica")

    def send_request(self, method, path, body=None, key=None):
        headers = {"Authorization": "Bearer " + ADMIN_TOKEN, "Content-Type": "application/json", **({"Idempotency-Key": key} if key else {})}
        with urllib.request.urlopen(urllib.request.Request(self.url + path, body and json.dumps(body).encode(), headers, method=method), timeout=30) as response:
            return response.read().decode()

    def read_member(self, path, name):
        """Returns None if the path has status 404."""
        try:
            return json.loads(self.send_request("GET", path))[name]
        except urllib.error.HTTPError as error:
            if error.code != 404:
                raise
            return None

    def add_credit(self, org, amount):
        self.send_request("POST", f"/v1/orgs/{org}/transactions", {"operations": [{"type": "add", "name": "credit", "amount": amount}]}, "open")

    def send_transfer(self, sender, receiver, amount):
        body = {"from": {"org": sender, "name": "credit"}, "to": {"org": receiver, "name": "credit"}, "amount": amount}
        self.transfer_paths[sender] = f"/v1/orgs/{sender}/transfers/" + str(json.loads(self.send_request("POST", "/v1/transfers", body, "pay"))["number"])

    def wait_for_transfers(self):
        wait_until(lambda: "pending" not in self.read_statuses().values(), "the completion of all transfers")

    def read_statuses(self):
        return {sender: self.read_member(path, "status") for sender, path in self.transfer_paths.items()}

    def send_writes_of_export(self):
        self.send_transfer("acme", "broker", 100)
        self.send_transfer("leaver", "globex", 30)
        self.send_transfer("funder", "newcomer", 20)

    def send_later_writes(self):
        self.wait_for_transfers()
        self.add_credit("payee", 1)
        self.add_credit("payer", 100)
        for sender, receiver in (("payer", "payee"), ("broker", "globex"), ("closed", "heir")):
            self.send_transfer(sender, receiver, 100)
            self.wait_for_transfers()
        for org in ("broker", "leaver", "closed"):
            self.send_request("DELETE", f"/v1/orgs/{org}", key="erase")

    def read_outcome(self):
        return {org: self.read_member(f"/v1/orgs/{org}/entries/credit", "value") for org in EXPECTED_BALANCES}, self.read_statuses()


def compare_outcomes(directory, start_process):
    def run_command(*arguments):
        if start_process(*arguments).wait(120) != 0:
            raise RuntimeError(f"orgledger {arguments[0]} failed")

    store_port, export_path = allocate_port(), os.path.join(directory, "export.jsonl")
    start_process("store", "--listen", f"127.0.0.1:{store_port}", "--bucket", "billing", "--data-dir", os.path.join(directory, "store"))
    wait_until(lambda: socket.create_connection(("127.0.0.1", store_port)).close() is None, "the emulator")
    source_flags, target_flags = (["--store", f"s3://billing/{prefix}", "--endpoint", f"http://127.0.0.1:{store_port}"] for prefix in ("source", "target"))

    source = Fleet(source_flags, start_process)
    for org, amount in INITIAL_BALANCES.items():
        source.add_credit(org, amount)
    # This extends the barrier for one sender until its receiver, which the export must lack, has its entry.
    source.send_request("POST", "/v1/orgs/funder/pause")
    export = start_process("export", *source_flags, export_path)
    wait_until(lambda: "\norgledger_outbox_barrier_active 1" in source.send_request("GET", "/metrics"), "the delivery barrier")
    source.send_writes_of_export()
    if export.wait(120) != 0:
        raise RuntimeError("orgledger export failed")
    source.add_credit("newcomer", 0)
    source.send_request("POST", "/v1/orgs/funder/resume")
    source.send_later_writes()
    expected = source.read_outcome()
    if expected[0] != EXPECTED_BALANCES:
        raise RuntimeError(f"the source has the balances {expected[0]}, expected {EXPECTED_BALANCES}")
    source.process.kill()

    run_command("import", *target_flags, export_path)
    target = Fleet(target_flags, start_process)
    target.send_writes_of_export()
    target.add_credit("newcomer", 0)
    run_command("resume", "--url", target.url, "--all", "--only-messages")
    target.send_later_writes()
    run_command("resume", "--url", target.url, "--all")
    actual = target.read_outcome()
    print(f"got: {actual}\nexpected: {expected}")
    return actual == expected


def main():
    processes = []

    def start_process(*arguments):
        processes.append(subprocess.Popen([LAUNCHER, *arguments], env=ENVIRONMENT, stdout=subprocess.DEVNULL))
        return processes[-1]

    with tempfile.TemporaryDirectory() as directory:
        try:
            return 0 if compare_outcomes(directory, start_process) else 1
        except (OSError, RuntimeError):
            traceback.print_exc()
            return 2
        finally:
            for process in processes:
                process.kill()
                process.wait()


if __name__ == "__main__":
    sys.exit(main())
