#!/usr/bin/env python3
"""Runs inside a guest of the running-guests benchmark, as the client of its Redis, PostgreSQL and nginx.

`agent.py load REDIS_SOCKET` fills the three stores from the file `text`, while the image is built.
`agent.py serve` reads one JSON command per line, calls the method of `Agent` that it names, and prints the result.
Every value starts with a checksum of its key and content, and every read verifies it.
"""

import http.client
import io
import itertools
import json
import random
import subprocess
import sys
import time
import zlib
from array import array
from collections.abc import Callable
from pathlib import Path

import psycopg2
import redis

RECORD_COUNT = 200_000
RECORD_BYTES = 500
FILE_COUNT = 4_000
FILE_BYTES = 16_000
WAKE_KEY_COUNT = 5_000
WRITE_SHARE = 0.1
# A prime that divides neither count, so that the popular ranks are spread over all keys.
RANK_STRIDE = 7_919
PERIODIC_JOB = "find / -xdev | wc -l; tar -c /etc /var/log | gzip | cksum"


def add_checksum(key: int, content: bytes) -> bytes:
    return b"%08x" % zlib.crc32(content, key) + content


def verify_value(key: int, value: bytes) -> None:
    if value != add_checksum(key, value[8:]):
        raise ValueError(f"wrong bytes for key {key}: {value[:80]!r}")


def load_stores(redis_socket: str) -> None:
    text = Path("text").read_bytes()
    generator = random.Random(0)

    def create_value(key: int, size: int) -> bytes:
        offset = generator.randrange(len(text) - size)
        return add_checksum(key, text[offset : offset + size])

    pipeline = redis.Redis(unix_socket_path=redis_socket).pipeline(transaction=False)
    for key in range(RECORD_COUNT):
        pipeline.set(key, create_value(key, RECORD_BYTES))
    pipeline.execute()
    rows = (
        b"%d\t%s\n" % (key, create_value(key, RECORD_BYTES))
        for key in range(RECORD_COUNT)
    )
    connection = psycopg2.connect("")
    connection.autocommit = True
    cursor = connection.cursor()
    cursor.execute("create table records(key int primary key, value text)")
    cursor.copy_from(io.BytesIO(b"".join(rows)), "records")
    cursor.execute("vacuum analyze")
    for key in range(FILE_COUNT):
        Path(f"/var/www/html/{key}").write_bytes(create_value(key, FILE_BYTES))


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


class Agent:
    def __init__(self) -> None:
        self.generator = random.Random(1)
        self.redis = redis.Redis("127.0.0.1")
        connection = psycopg2.connect("")
        connection.autocommit = True
        self.cursor = connection.cursor()
        self.zipf_weights = array(
            "d", itertools.accumulate(1 / rank for rank in range(1, RECORD_COUNT + 1))
        )

    def draw_zipf_key(self, key_count: int) -> int:
        (rank,) = self.generator.choices(
            range(RECORD_COUNT), cum_weights=self.zipf_weights
        )
        return rank * RANK_STRIDE % key_count

    def verify_keys(self, keys: list[int]) -> None:
        for start in range(0, len(keys), 100):
            batch = keys[start : start + 100]
            for key, value in zip(batch, self.redis.mget(batch)):
                verify_value(key, value)

    def verify_file(self, key: int) -> None:
        connection = http.client.HTTPConnection("127.0.0.1")
        connection.request("GET", f"/{key}")
        verify_value(key, connection.getresponse().read())
        connection.close()

    def send_request(self) -> None:
        """Reads a key, a row or a file. Some reads of keys and rows write the value back reversed."""
        store = self.generator.choice(["key", "key", "row", "file"])
        if store == "file":
            self.verify_file(self.draw_zipf_key(FILE_COUNT))
            return
        key = self.draw_zipf_key(RECORD_COUNT)
        if store == "key":
            value = self.redis.get(key)
        else:
            self.cursor.execute("select value from records where key = %s", [key])
            value = self.cursor.fetchone()[0].encode()
        verify_value(key, value)
        if self.generator.random() < WRITE_SHARE:
            value = add_checksum(key, value[:7:-1])
            if store == "key":
                self.redis.set(key, value)
            else:
                self.cursor.execute(
                    "update records set value = %s where key = %s",
                    [value.decode(), key],
                )

    def serve_traffic(self, rate: float, seconds: float) -> list[int]:
        """Sends `rate` requests per second, and returns each one's duration in microseconds."""
        start_time = time.monotonic()
        durations = []
        while rate and time.monotonic() < start_time + seconds:
            durations.append(round(measure_seconds(self.send_request) * 1e6))
            time.sleep(max(0, start_time + len(durations) / rate - time.monotonic()))
        time.sleep(max(0, start_time + seconds - time.monotonic()))
        return durations

    def start_periodic_job(self, interval_seconds: float) -> None:
        timers = [
            f"--on-active={interval_seconds}",
            f"--on-unit-active={interval_seconds}",
        ]
        subprocess.run(
            ["systemd-run", "--quiet", "--unit=job", *timers, "sh", "-c", PERIODIC_JOB],
            check=True,
        )

    def scan_table(self) -> None:
        self.cursor.execute("select count(*), sum(octet_length(value)) from records")
        result = self.cursor.fetchone()
        if result != (RECORD_COUNT, RECORD_COUNT * (RECORD_BYTES + 8)):
            raise ValueError(f"wrong row count or total length: {result}")

    def read_random_keys(self) -> None:
        self.verify_keys(self.generator.sample(range(RECORD_COUNT), WAKE_KEY_COUNT))

    def verify_stores(self) -> None:
        """Reads every value, which also fills the guest's page cache."""
        self.verify_keys(list(range(RECORD_COUNT)))
        for start in range(0, RECORD_COUNT, 1000):
            self.cursor.execute(
                "select key, value from records where key between %s and %s",
                [start, start + 999],
            )
            for key, value in self.cursor:
                verify_value(key, value.encode())
        self.scan_table()
        for key in range(FILE_COUNT):
            verify_value(key, Path(f"/var/www/html/{key}").read_bytes())


def serve_commands() -> None:
    subprocess.run(["stty", "raw", "-echo"], check=True)
    agent = Agent()
    print(json.dumps({"result": "ready"}), flush=True)
    for command in map(json.loads, sys.stdin):
        try:
            reply = {"result": getattr(agent, command.pop("method"))(**command)}
        except Exception as error:  # noqa: BLE001  The host reports it.
            reply = {"error": repr(error)}
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    if sys.argv[1] == "load":
        load_stores(sys.argv[2])
    else:
        serve_commands()
