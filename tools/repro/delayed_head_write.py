#!/usr/bin/env python3
"""Checks that a promotion has the write that a takeover's delayed head put saves.

Usage: ORGLEDGER_LAUNCHER=... delayed_head_write.py [lossy | drained] [--control]
Exits with 1 if the promoted standby lacks an acknowledged write, 0 if it has all of them, and 2 if the harness failed.

Replica b takes a key from the failed replica a, with a waiting write in its head put. The store holds that put, b is paused,
and c seals the log of b but cannot put the head. A standby then registers. The put lands at the latest possible time:
  If the standby follows meanwhile, after `promote --require-primary`, or with `lossy` before the loss of the primary.
  If it does not, once `replicate` reports its wait, or after FOLLOW_TIMEOUT_S. The standby must then follow once a replica runs.
  With `drained`, c drains in that case, and the put lands after `promote --require-primary`, unless that refuses.
If the put neither saves nor acknowledges the write, the standby must lack it too. With --control, the put lands and c takes the key
before the standby registers.
"""
import http.client
import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from datetime import datetime, timezone

LAUNCHER = os.environ["ORGLEDGER_LAUNCHER"]
IS_LOSSY = "lossy" in sys.argv
IS_DRAINED = "drained" in sys.argv
IS_CONTROL = "--control" in sys.argv
FOLLOW_TIMEOUT_S = 90
ADMIN_TOKEN = "local-admin-token"
TRANSPORT_ERRORS = (OSError, http.client.HTTPException)
ENVIRONMENT = {**os.environ, "AWS_ACCESS_KEY_ID": "local", "AWS_SECRET_ACCESS_KEY": "local-secret", "AWS_REGION": "us-east-1",
               "AWS_EC2_METADATA_DISABLED": "true", "JAVA_OPTS": "-Xmx512m -XX:TieredStopAtLevel=1"}


def allocate_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def wait_until(condition, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except TRANSPORT_ERRORS:
            pass
        time.sleep(0.05)
    raise TimeoutError(f"timeout after {timeout_s} s waiting for {description}")


def send_request(port, method, path, body=None, timeout_s=20):
    """Returns the parsed body of a 2xx response, and raises HTTPException on any other status."""
    headers = {"Content-Type": "application/json", **({"Authorization": "Bearer " + ADMIN_TOKEN} if path.startswith("/v1/") else {})}
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
    try:
        connection.request(method, path, body and json.dumps(body), headers)
        response = connection.getresponse()
        content = response.read()
    finally:
        connection.close()
    if response.status // 100 != 2:
        raise http.client.HTTPException(f"{method} {path} returned {response.status}: {content}")
    return json.loads(content) if content and "json" in response.getheader("Content-Type", "") else content


def post_event(port, org, event_id, quantity):
    """Returns the status of the event."""
    event = {"org": org, "id": event_id, "meter": "calls", "quantity": quantity, "timestamp": datetime.now(timezone.utc).isoformat()}
    return send_request(port, "POST", "/v1/events?timeout_ms=60000", {"events": [event]}, timeout_s=300)["results"][0]["status"]


def get_total(usage):
    return int(usage["meters"]["calls"]["total"]) if "calls" in usage["meters"] else 0


class Process(subprocess.Popen):
    instances = []

    def __init__(self, directory, *arguments):
        self.log_path = f"{directory}/{len(self.instances)}-{arguments[0]}.log"
        with open(self.log_path, "wb") as log:
            super().__init__([LAUNCHER, *arguments], stdout=log, stderr=log, env=ENVIRONMENT)
        self.instances.append(self)

    def read_log(self):
        with open(self.log_path, errors="replace") as log:
            return log.read()

    def read_json(self):
        """Returns the last complete JSON object that starts a line of the output, or None."""
        text = self.read_log()
        for match in reversed(list(re.finditer(r"^\{", text, re.MULTILINE))):
            try:
                return json.JSONDecoder().raw_decode(text, match.start())[0]
            except ValueError:
                pass
        return None

    def kill_process(self):
        self.kill()
        self.wait(60)


class Cluster:
    """One emulator, and the processes that use it."""

    def __init__(self, directory, name):
        self.directory, self.port, self.url = directory, allocate_port(), f"s3://{name}/prod"
        self.endpoint = f"http://127.0.0.1:{self.port}"
        self.store = Process(directory, "store", "--listen", f"127.0.0.1:{self.port}", "--bucket", name, "--latency", "none",
                             "--data-dir", f"{directory}/{name}")
        wait_until(lambda: send_request(self.port, "GET", "/_admin/stats"), 60, f"the emulator {name}")

    def add_fault(self, **rule):
        """Returns the path of the fault."""
        return f"/_admin/faults/{send_request(self.port, 'POST', '/_admin/faults', rule)['id']}"

    def start_command(self, command, *arguments):
        return Process(self.directory, command, "--store", self.url, "--endpoint", self.endpoint, *arguments)

    def run_command(self, command, *arguments):
        """Returns the JSON output of a command that must succeed."""
        process = self.start_command(command, *arguments)
        if process.wait(150) != 0:
            raise RuntimeError(f"{command} exited with {process.returncode}: {process.read_log()[-700:]}")
        return process.read_json()

    def start_replica(self, name, waits_until_ready=True):
        port = allocate_port()
        replica = self.start_command("replica", "--name", name, "--warm-up=false", "--http", f"127.0.0.1:{port}", "--admin-token", ADMIN_TOKEN)
        replica.port = port
        if waits_until_ready:
            wait_until(lambda: send_request(port, "GET", "/readyz") is not None, 90, f"/readyz of {name}")
        return replica


def is_following(replicator, min_cut_seconds=0):
    if replicator.poll() is not None:
        raise RuntimeError(f"replicate exited with {replicator.returncode}: {replicator.read_log()[-700:]}")
    status = replicator.read_json()
    return bool(status and status["state"] == "following" and status["cut"]
                and datetime.fromisoformat(status["cut"].replace("Z", "+00:00")).timestamp() > min_cut_seconds)


def poll_following(replicator, timeout_s, stops_at_wait_report=False):
    """Returns whether the standby follows within timeout_s."""
    try:
        wait_until(lambda: is_following(replicator) or (stops_at_wait_report and "the copy of the organizations waits" in replicator.read_log()),
                   timeout_s, "the state following")
    except TimeoutError:
        pass
    return is_following(replicator)


def has_flag(command, flag):
    """Returns whether the release under test has the flag."""
    return flag in subprocess.run([LAUNCHER, command, "--help"], env=ENVIRONMENT, capture_output=True, text=True).stdout


def run_scenario(directory):
    """Returns the expected total, and that of the promoted standby."""
    primary, standby = Cluster(directory, "east"), Cluster(directory, "west")
    holder, taker = primary.start_replica("a"), primary.start_replica("b")
    wait_until(lambda: all([member["state"] for member in send_request(replica.port, "GET", "/v1/members")["members"]] == ["joined"] * 2
                           for replica in (holder, taker)), 60, "two joined members")
    time.sleep(2)
    for index in range(50):
        org = f"org-{index}"
        if post_event(holder.port, org, "first", 1) != "saved":
            raise RuntimeError(f"the first event of {org} was not saved")
        if send_request(holder.port, "GET", f"/v1/orgs/{org}/owner")["replica"] == "a":
            break
    time.sleep(1)

    hold_path = primary.add_fault(action="HOLD", method="PUT", name_pattern="heads/", max_count=1)
    error_path = primary.add_fault(action="ERROR", method="PUT", name_pattern="heads/")
    holder.send_signal(signal.SIGSTOP)
    statuses = []

    def send_second_event():
        try:
            statuses.append(post_event(taker.port, org, "second", 100))
        except TRANSPORT_ERRORS as error:
            statuses.append(repr(error))
    threading.Thread(target=send_second_event, daemon=True).start()
    wait_until(lambda: send_request(primary.port, "GET", hold_path)["held_count"] == 1, 20, "the head put of b")
    taker.send_signal(signal.SIGSTOP)
    holder.kill_process()
    sealer = primary.start_replica("c", waits_until_ready=False)

    def release_put():
        send_request(primary.port, "POST", hold_path + "/release")
        time.sleep(0.5)

    def promote_standby():
        if not IS_LOSSY:
            return standby.run_command("promote", "--json", "--require-primary")
        primary.store.kill_process()
        return standby.run_command("promote", "--json", *(["--primary-lost"] if has_flag("promote", "--primary-lost") else []))

    if IS_CONTROL:
        release_put()
        send_request(primary.port, "DELETE", error_path)
    replicator = primary.start_command("replicate", "--to", standby.url, "--to-endpoint", standby.endpoint, "--json", "--status-interval", "1s")
    follows_before_put = poll_following(replicator, FOLLOW_TIMEOUT_S, stops_at_wait_report=True)
    print(f"the standby follows before the put is released: {follows_before_put}")
    if IS_DRAINED:
        sealer.terminate()
        sealer.wait(90)
    sealer.kill_process()
    report = promote_standby() if follows_before_put and not IS_LOSSY else None
    if IS_DRAINED and not follows_before_put:
        promotion = standby.start_command("promote", "--json", "--require-primary")
        if promotion.wait(150) == 0:
            report = promotion.read_json()
        else:
            print(f"promote exited with {promotion.returncode}: {promotion.read_log()[-300:]}")
    release_put()
    send_request(primary.port, "DELETE", "/_admin/faults")

    # For 3 s, b gets responses only for heads, so it learns of neither its seal nor the standby.
    fault_path = primary.add_fault(action="HOLD", name_pattern="^(?!.*heads/)")
    taker.send_signal(signal.SIGCONT)
    time.sleep(3)
    taker.kill_process()
    send_request(primary.port, "DELETE", fault_path)
    wait_until(lambda: statuses, 10, "the response of b")
    get_flags = ["--allow-replaced"] if has_flag("get", "--allow-replaced") else []
    stored_total = get_total(primary.run_command("get", org, *get_flags))
    print(f"response of b: {statuses[0]}; total in the primary's store: {stored_total}")
    is_acknowledged = statuses[0] in ("saved", "duplicate")
    expected_total = 101 if is_acknowledged else stored_total

    if not report and not follows_before_put and not poll_following(replicator, 10):
        recoverer = primary.start_replica("d")
        wait_until(lambda: is_following(replicator), FOLLOW_TIMEOUT_S, "the state following")
        recoverer.kill_process()
    report = report or promote_standby()
    print(report)
    if report["lossless"] == IS_LOSSY:
        raise RuntimeError(f"expected lossless={not IS_LOSSY}")
    return expected_total, get_total(send_request(standby.start_replica("a").port, "GET", f"/v1/orgs/{org}/usage"))


def main():
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="orgledger-test-") as directory:
        try:
            expected_total, actual_total = run_scenario(directory)
        except (Exception, KeyboardInterrupt):
            traceback.print_exc()
            return 2
        finally:
            for process in Process.instances:
                process.kill_process()
    print(f"{'PASS' if actual_total == expected_total else 'FAIL'}: total {actual_total} after the promotion; expected {expected_total}")
    return int(actual_total != expected_total)


if __name__ == "__main__":
    sys.exit(main())
