#!/usr/bin/env python3
"""Times POST /v1/transfers on replicas that run with --transfers, and checks the sum of the balances.

Usage: transfers.py URL [ORG_COUNT [THREAD_COUNT [SECONDS]]]
"""
import http.client
import json
import random
import statistics
import sys
import time
import urllib.parse
import uuid
from concurrent.futures import ThreadPoolExecutor

INITIAL_BALANCE = 10**9
POLL_SECONDS = 0.005
SEQUENTIAL_COUNT = 100


class Client:
    def __init__(self, url):
        self.connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc)

    def send_request(self, method, path, body=None):
        """Repeats the request with the same Idempotency-Key until its outcome is final."""
        headers = {"Idempotency-Key": str(uuid.uuid4())}
        while True:
            self.connection.request(method, path, body and json.dumps(body), headers)
            response = self.connection.getresponse()
            result = json.load(response)
            if response.status < 300:
                return result
            if response.status not in (429, 503, 504):
                raise RuntimeError(f"{method} {path}: {result}")
            time.sleep(0.1)

    def send_transfer(self, orgs):
        sender, receiver = random.sample(orgs, 2)
        body = {"from": {"org": sender, "name": "credit"}, "to": {"org": receiver, "name": "credit"}, "amount": random.randint(1, 100)}
        return self.send_request("POST", "/v1/transfers", body)

    def wait_for_completion(self, transfer):
        while transfer["status"] == "pending":
            time.sleep(POLL_SECONDS)
            transfer = self.send_request("GET", f"/v1/orgs/{transfer['org']}/transfers/{transfer['number']}")

    def sum_balances(self, orgs):
        return sum(int(self.send_request("GET", f"/v1/orgs/{org}/entries/credit")["value"]) for org in orgs)


def print_latencies(name, seconds):
    percentiles = statistics.quantiles(seconds, n=100, method="inclusive")
    print(f"{name}: median {1000 * percentiles[49]:.0f} ms, p99 {1000 * percentiles[98]:.0f} ms")


def measure_latency(client, orgs):
    debit_seconds, completion_seconds = [], []
    for _ in range(SEQUENTIAL_COUNT):
        start = time.monotonic()
        transfer = client.send_transfer(orgs)
        debit_seconds.append(time.monotonic() - start)
        client.wait_for_completion(transfer)
        completion_seconds.append(time.monotonic() - start)
    print_latencies("debit saved", debit_seconds)
    print_latencies("completion read", completion_seconds)


def send_until(url, orgs, deadline):
    client = Client(url)
    count = 0
    while time.monotonic() < deadline:
        client.send_transfer(orgs)
        count += 1
    return count


def main(url, org_count=20, thread_count=64, seconds=20):
    orgs = [f"transfers-{uuid.uuid4()}" for _ in range(org_count)]
    client = Client(url)
    for org in orgs:
        client.send_request("POST", f"/v1/orgs/{org}/transactions", {"operations": [{"type": "put", "name": "credit", "value": INITIAL_BALANCE}]})
    measure_latency(client, orgs)
    deadline = time.monotonic() + seconds
    with ThreadPoolExecutor(thread_count) as executor:
        count = sum(executor.map(lambda _: send_until(url, orgs, deadline), range(thread_count)))
    client = Client(url)
    while client.sum_balances(orgs) != org_count * INITIAL_BALANCE:
        if time.monotonic() > deadline + 120:
            sys.exit("the sum of the balances is still wrong after 120 s")
    print(f"{count / seconds:.0f} transfers/s; the sum was exact {time.monotonic() - deadline:.1f} s after the load")


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
