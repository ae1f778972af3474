#!/usr/bin/env python3
"""Restores an export, repeats the later writes as docs/recovery.md describes for transfers, and compares the outcome.

Usage: ORGLEDGER_LAUNCHER=... restore_repeats_transfers.py. With release 0.3.0, it follows the procedure of that release.
Exits with 1 if a balance or a transfer's status differs from the source's, or a job runs before the final resume, and with 2 if a step fails.
The export has a pending transfer whose receiver passes the amount on and is erased, one whose sender is erased, and one whose sender is
paused on purpose until its receiver has an entry. Before the credits continue, an organization that the export lacks pays another, which
then gets its entry. Afterwards, a new organization edits a job and pays another, and an organization pays its balance out and is erased.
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
START_MILLIS = int(time.time() * 1000)
INITIAL_BALANCES = {"acme": 100, "broker": 0, "globex": 0, "leaver": 30, "funder": 20, "closed": 100, "heir": 1}
EXPECTED_BALANCES = {"acme": "0", "broker": None, "globex": "130", "leaver": None, "funder": "0", "closed": None, "heir": "101",
                     "newcomer": "20", "payer": "0", "payee": "101", "early-payer": "0", "early-payee": "5"}
ERASED_ORGS = ("broker", "leaver", "closed")
JOB_ORGS = ("payer", "globex")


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

    def wait_for_transfers(self, excluded_sender=None):
        wait_until(lambda: all(status != "pending" or sender == excluded_sender for sender, status in self.read_statuses().items()),
                   "the completion of the transfers")

    def is_barrier_active(self):
        return "\norgledger_outbox_barrier_active 1" in self.send_request("GET", "/metrics")

    def pause_orgs(self, *orgs):
        for org in orgs:
            self.send_request("POST", f"/v1/orgs/{org}/pause")

    def edit_jobs(self):
        """The last edit makes each job due."""
        for org in JOB_ORGS:
            for key, run_millis in (("create", START_MILLIS + 86_400_000), ("edit", START_MILLIS)):
                run_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(run_millis // 1000))
                self.send_request("PUT", f"/v1/orgs/{org}/jobs/seats", {"run_at": run_at, "action": {"type": "event", "meter": "seats", "quantity": 1}}, key)

    def read_job_statuses(self):
        return [self.read_member(f"/v1/orgs/{org}/jobs/seats", "status") for org in JOB_ORGS]

    def read_statuses(self):
        return {sender: self.read_member(path, "status") for sender, path in self.transfer_paths.items()}

    def send_writes_of_export(self):
        self.send_transfer("acme", "broker", 100)
        self.send_transfer("leaver", "globex", 30)
        self.send_transfer("funder", "newcomer", 20)

    def send_writes_before_credits(self):
        self.add_credit("early-payer", 5)
        self.send_transfer("early-payer", "early-payee", 5)
        # A credit that does not wait is refunded in this time.
        time.sleep(1)
        self.add_credit("early-payee", 0)

    def send_later_writes(self, resume_funder):
        self.wait_for_transfers(excluded_sender="funder")
        self.add_credit("newcomer", 0)
        resume_funder()
        self.wait_for_transfers()
        self.add_credit("payee", 1)
        self.add_credit("payer", 100)
        for sender, receiver in (("payer", "payee"), ("broker", "globex"), ("closed", "heir")):
            self.send_transfer(sender, receiver, 100)
            self.wait_for_transfers()
        for org in ERASED_ORGS:
            self.send_request("DELETE", f"/v1/orgs/{org}", key="erase")

    def read_outcome(self):
        return {org: self.read_member(f"/v1/orgs/{org}/entries/credit", "value") for org in EXPECTED_BALANCES}, \
            {sender: status for sender, status in self.read_statuses().items() if status is not None}


def repeat_writes(target, resume_orgs):
    target.pause_orgs("funder", "early-payer", *JOB_ORGS)
    target.edit_jobs()
    target.send_writes_of_export()
    target.send_writes_before_credits()
    resume_orgs("--all", "--only-messages", "--except", "funder")
    target.send_later_writes(lambda: resume_orgs("--only-messages", "funder"))


def repeat_writes_of_release_030(target):
    """Repeats the erasures first, and skips the earlier writes of those organizations."""
    for org in ERASED_ORGS:
        try:
            target.send_request("DELETE", f"/v1/orgs/{org}", key="erase")
        except urllib.error.HTTPError as error:
            if error.code != 409:
                raise
            print(f"the erasure of {org} got 409")
    target.pause_orgs("funder", *JOB_ORGS)
    target.edit_jobs()
    target.send_transfer("acme", "broker", 100)
    target.send_transfer("funder", "newcomer", 20)
    target.send_writes_before_credits()
    for org, amount in (("newcomer", 0), ("payee", 1), ("payer", 100)):
        target.add_credit(org, amount)
    target.send_transfer("payer", "payee", 100)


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
    source.pause_orgs("funder")
    export = start_process("export", *source_flags, export_path)
    wait_until(source.is_barrier_active, "the delivery barrier")
    source.send_writes_of_export()
    if export.wait(120) != 0:
        raise RuntimeError("orgledger export failed")
    source.send_writes_before_credits()
    if not source.is_barrier_active():
        raise RuntimeError("the delivery barrier ended before early-payee had its entry")
    source.edit_jobs()
    source.send_later_writes(lambda: source.send_request("POST", "/v1/orgs/funder/resume"))
    expected = source.read_outcome()
    if expected[0] != EXPECTED_BALANCES:
        raise RuntimeError(f"the source has the balances {expected[0]}, expected {EXPECTED_BALANCES}")
    source.process.kill()

    run_command("import", *target_flags, export_path)
    target = Fleet(target_flags, start_process)

    def resume_orgs(*arguments):
        run_command("resume", "--url", target.url, *arguments)

    if " 0.3.0" in subprocess.check_output([LAUNCHER, "--version"], env=ENVIRONMENT, text=True):
        repeat_writes_of_release_030(target)
    else:
        repeat_writes(target, resume_orgs)
    job_statuses = target.read_job_statuses()
    resume_orgs("--all")
    target.wait_for_transfers()
    actual = target.read_outcome()
    print(f"got: {actual}\nexpected: {expected}\njobs before the final resume: {job_statuses}")
    return actual == expected and set(job_statuses) == {"paused"}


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
