#!/usr/bin/env python3
"""Promotes a standby under load, on real processes, and verifies every total, invoice and charge.

The replicator and the promotion run in the standby's region: they reach the primary's store
through a proxy that adds the round trip between the regions.
"""
import argparse
import asyncio
import collections
import http.client
import http.server
import itertools
import json
import os
import random
import socket
import subprocess
import tempfile
import threading
import time
from datetime import datetime, timezone

BATCH_SIZE = 50
REQUEST_ERRORS = (OSError, http.client.HTTPException)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("primary", choices=["reachable", "lost"])
    parser.add_argument("--launcher", default="./orgledger")
    parser.add_argument("--orgs", type=int, default=200)
    parser.add_argument("--rate", type=int, default=500, help="events a second")
    parser.add_argument("--seconds", type=int, default=30, help="load after the standby follows")
    parser.add_argument("--replicas", type=int, default=2)
    parser.add_argument("--partitions", type=int, default=1)
    parser.add_argument("--round-trip-ms", type=int, default=80)
    parser.add_argument("--preload", default="", help="flags of 'orgledger bench preload'")
    return parser.parse_args()


def find_free_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def wait_until(condition, timeout_seconds=600):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is still false after {timeout_seconds} s")
        time.sleep(0.05)


def start_thread(task, *arguments):
    thread = threading.Thread(target=task, args=arguments, daemon=True)
    thread.start()
    return thread


def send_request(port, method, path, body=None):
    """Returns the status and the body, or (0, None) without a response."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=15)
    try:
        connection.request(method, path, body and json.dumps(body), {"Idempotency-Key": path + str(body and body.get("id"))})
        response = connection.getresponse()
        text = response.read()
        return response.status, json.loads(text) if text.startswith(b"{") else None
    except REQUEST_ERRORS:
        return 0, None
    finally:
        connection.close()


async def run_proxy(port, target_port, delay_seconds):
    async def forward_bytes(reader, writer):
        loop = asyncio.get_running_loop()
        try:
            while data := await reader.read(1 << 20):
                loop.call_later(delay_seconds, lambda chunk=data: writer.is_closing() or writer.write(chunk))
        except OSError:
            pass
        loop.call_later(delay_seconds, writer.close)

    async def handle_connection(reader, writer):
        try:
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
        except OSError:
            writer.close()
            return
        await asyncio.gather(forward_bytes(reader, target_writer), forward_bytes(target_reader, writer))

    await (await asyncio.start_server(handle_connection, "127.0.0.1", port, backlog=1024)).serve_forever()


class Provider(http.server.BaseHTTPRequestHandler):
    """Charges once for each webhook id."""

    charges_by_webhook_id = {}

    def do_POST(self):
        data = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"]
        self.charges_by_webhook_id.setdefault(self.headers["webhook-id"], (data["org"], data["invoice"]["id"], data["invoice"]["number"]))
        self.send_response(200)
        self.send_header("Content-Length", "17")
        self.end_headers()
        self.wfile.write(b'{"status":"paid"}')

    def log_message(self, *arguments):
        pass


class Region:
    """An emulator and the replicas on it."""

    def __init__(self, run, name):
        self.run = run
        self.name = name
        self.store_port = find_free_port()
        self.flags = ["--store", f"s3://{name}/prod", "--endpoint", f"http://127.0.0.1:{self.store_port}"]
        self.replicas = []
        self.http_ports = []
        self.start_store()

    def start_store(self):
        self.store = self.run.start_process("store", "--listen", f"127.0.0.1:{self.store_port}", "--bucket", self.name,
                                            "--data-dir", f"{self.run.directory}/{self.name}", "--latency", "s3-standard")
        wait_until(lambda: send_request(self.store_port, "GET", "/_admin/stats")[0] == 200)

    def start_replica(self):
        port = find_free_port()
        replica = self.run.start_process(
            "replica", *self.flags, "--name", f"r{len(self.replicas)}", "--listen", "127.0.0.1:0", "--http", f"127.0.0.1:{port}",
            "--webhook-url", f"http://127.0.0.1:{self.run.provider.server_port}/", "--webhook-secret", "whsec_" + "c2VjcmV0" * 5)
        self.replicas.append(replica)
        self.http_ports.append(port)
        return replica

    def get_request_counts(self):
        return collections.Counter(send_request(self.store_port, "GET", "/_admin/stats")[1]["requests"])


class Run:
    def __init__(self, arguments, directory):
        self.arguments = arguments
        self.directory = directory
        self.processes = []
        self.provider = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Provider)
        self.http_ports = []
        self.is_loading = True
        self.batches = []
        self.saved_times_by_event_id = {}
        self.invoices = []
        self.numbers_by_invoice = {}
        self.statuses = []

    def start_process(self, *command, stdout=None):
        log = open(f"{self.directory}/{len(self.processes)}-{command[0]}.log", "w")
        self.processes.append(subprocess.Popen([self.arguments.launcher, *command], stdout=stdout or log, stderr=log, text=True))
        return self.processes[-1]

    def post_events(self, events):
        """Returns the status of each event."""
        status, body = send_request(random.choice(self.http_ports), "POST", "/v1/events", {"events": events})
        return [result["status"] for result in body["results"]] if status == 200 else ["unknown"] * len(events)

    def post_invoice(self, org, invoice_id):
        body = {"id": invoice_id, "currency": "USD", "lines": [{"description": "plan", "amount": 100}], "collect": True}
        status, invoice = send_request(random.choice(self.http_ports), "POST", f"/v1/orgs/{org}/invoices", body)
        return invoice["number"] if status == 201 else None

    def send_load(self, interval_seconds):
        weights = list(itertools.accumulate(1 / rank for rank in range(1, self.arguments.orgs + 1)))
        while self.is_loading:
            next_time = time.monotonic() + interval_seconds
            timestamp = datetime.now(timezone.utc).isoformat()
            events = [{"id": os.urandom(8).hex(), "org": f"org-{index}", "meter": "calls", "quantity": random.randint(1, 9), "timestamp": timestamp}
                      for index in random.choices(range(self.arguments.orgs), cum_weights=weights, k=BATCH_SIZE)]
            self.batches.append(events)
            for event, status in zip(events, self.post_events(events)):
                if status == "saved":
                    self.saved_times_by_event_id[event["id"]] = time.time()
            time.sleep(max(0, next_time - time.monotonic()))

    def send_invoices(self):
        while self.is_loading:
            invoice = (f"org-{random.randrange(5)}", f"period-{len(self.invoices)}")
            self.invoices.append(invoice)
            if number := self.post_invoice(*invoice):
                self.numbers_by_invoice[invoice] = number
            time.sleep(0.2)

    def read_statuses(self, replicator):
        for line in replicator.stdout:
            self.statuses.append(json.loads(line))

    def list_partition_flags(self):
        return [["--partition", f"{index}/{self.arguments.partitions}"] for index in range(self.arguments.partitions)]

    def measure_promotion(self):
        arguments = self.arguments
        start_thread(self.provider.serve_forever)
        primary, standby = Region(self, "primary"), Region(self, "standby")
        if arguments.preload:
            assert self.start_process("bench", "preload", *primary.flags, *arguments.preload.split()).wait() == 0
        for _ in range(arguments.replicas):
            primary.start_replica()
        wait_until(lambda: all(send_request(port, "GET", "/readyz")[0] == 200 for port in primary.http_ports))
        self.http_ports = primary.http_ports
        thread_count = max(2, arguments.rate // 150)
        senders = [start_thread(self.send_load, thread_count * BATCH_SIZE / arguments.rate) for _ in range(thread_count)]
        senders.append(start_thread(self.send_invoices))

        proxy_port = find_free_port()
        start_thread(asyncio.run, run_proxy(proxy_port, primary.store_port, arguments.round_trip_ms / 2000))
        start_time = time.time()
        for partition in self.list_partition_flags():
            start_thread(self.read_statuses, self.start_process(
                "replicate", *primary.flags[:3], f"http://127.0.0.1:{proxy_port}", "--to", standby.flags[1], "--to-endpoint",
                standby.flags[3], "--json", "--status-interval", "1s", *partition, stdout=subprocess.PIPE))
        wait_until(lambda: self.statuses and self.statuses[-1]["state"] == "following")
        report = {"seconds_until_following": time.time() - start_time}
        first_status, first_counts, first_event_count = len(self.statuses), standby.get_request_counts(), len(self.saved_times_by_event_id)
        time.sleep(arguments.seconds)
        lags = sorted(status["lag_ms"] for status in self.statuses[first_status:])
        report |= {"events_per_second": (len(self.saved_times_by_event_id) - first_event_count) / arguments.seconds,
                   "lag_ms_median": lags[len(lags) // 2], "lag_ms_max": lags[-1],
                   "standby_requests_per_second": {method: round(count / arguments.seconds, 1) for method, count in (standby.get_request_counts() - first_counts).items()}}

        failure_time = time.time()
        if arguments.primary == "lost":
            primary.store.kill()
        loss_flags = ["--primary-lost"] if arguments.primary == "lost" else []
        promoters = [self.start_process("promote", *standby.flags, "--json", *loss_flags, *partition, stdout=subprocess.PIPE) for partition in self.list_partition_flags()]
        report["promotion"] = [json.loads(promoter.communicate()[0]) for promoter in promoters][0]
        report["seconds_until_promoted"] = time.time() - failure_time
        for _ in range(arguments.replicas):
            standby.start_replica()
        self.is_loading = False
        self.http_ports = standby.http_ports
        probe = {"id": "probe", "org": "org-0", "meter": "probe", "quantity": 1, "timestamp": datetime.now(timezone.utc).isoformat()}
        wait_until(lambda: self.post_events([probe])[0] in ("saved", "duplicate"))
        report["seconds_until_serving"] = time.time() - failure_time

        if arguments.primary == "lost":
            primary.start_store()
        late_replica = primary.start_replica()
        wait_until(lambda: all(replica.poll() is not None for replica in primary.replicas), 30)
        assert late_replica.returncode != 0, "a replica has started on the old primary"
        for sender in senders:
            sender.join()
        report |= self.verify_events(failure_time) | self.verify_invoices()
        assert report["promotion"]["lossless"] == (arguments.primary == "reachable")
        assert not report["promotion"]["lossless"] or report["lost_events"] == report["lost_invoices"] == 0
        assert self.start_process("fsck", *standby.flags).wait() == 0, "fsck reports damage"
        return report

    def verify_events(self, failure_time):
        """Resends every event. One that was saved before and is saved again was lost."""
        lost_times = []
        expected_totals = collections.Counter()
        pending = [event for events in self.batches for event in events]
        for event in pending:
            expected_totals[event["org"]] += event["quantity"]
        while pending:
            events, pending = pending[:1000], pending[1000:]
            for event, status in zip(events, self.post_events(events)):
                assert status != "rejected", event
                if status not in ("saved", "duplicate"):
                    pending.append(event)
                elif status == "saved" and event["id"] in self.saved_times_by_event_id:
                    lost_times.append(self.saved_times_by_event_id[event["id"]])

        def find_wrong_totals(totals):
            for org, total in totals:
                usage = None
                while usage is None or "meters" not in usage:
                    usage = send_request(self.http_ports[0], "GET", f"/v1/orgs/{org}/usage")[1]
                if int(usage["meters"]["calls"]["total"]) != total:
                    wrong_orgs.append(org)

        wrong_orgs = []
        for reader in [start_thread(find_wrong_totals, list(expected_totals.items())[index::64]) for index in range(64)]:
            reader.join()
        assert not wrong_orgs, f"wrong totals: {wrong_orgs}"
        return {"saved_events": len(self.saved_times_by_event_id), "exact_orgs": len(expected_totals), "lost_events": len(lost_times),
                "seconds_of_lost_events": failure_time - min(lost_times, default=failure_time)}

    def verify_invoices(self):
        """Repeats every invoice. No number may name two invoices, and each invoice must have one charge."""
        def find_invoice(invoice):
            status, body = send_request(self.http_ports[0], "GET", "/v1/orgs/{}/invoices/{}".format(*invoice))
            return body if status == 200 else {} if status == 404 else find_invoice(invoice)

        lost = [invoice for invoice in self.numbers_by_invoice if not find_invoice(invoice)]
        assert not {charge[:2] for charge in Provider.charges_by_webhook_id.values()} & set(lost), "a charged invoice is lost"
        ids_by_number = {(org, number): invoice_id for (org, invoice_id), number in self.numbers_by_invoice.items()}
        for org, invoice_id in reversed(self.invoices):
            wait_until(lambda: self.post_invoice(org, invoice_id))
            wait_until(lambda: find_invoice((org, invoice_id))["status"] == "paid")
            number = find_invoice((org, invoice_id))["number"]
            assert ids_by_number.setdefault((org, number), invoice_id) == invoice_id, f"{org} has issued the number {number} twice"
        assert sorted(charge[:2] for charge in Provider.charges_by_webhook_id.values()) == sorted(self.invoices), "a period has two charges"
        return {"invoices_charged_once": len(self.invoices), "lost_invoices": len(lost)}


def main():
    arguments = parse_arguments()
    os.environ |= {"AWS_ACCESS_KEY_ID": "local", "AWS_SECRET_ACCESS_KEY": "local", "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true"}
    with tempfile.TemporaryDirectory() as directory:
        run = Run(arguments, directory)
        try:
            print(json.dumps(run.measure_promotion()))
        except BaseException:
            subprocess.run(f"tail -n 8 {directory}/*.log", shell=True, check=False)
            raise
        finally:
            for process in run.processes:
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
