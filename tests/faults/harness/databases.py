"""Debian's Redis and PostgreSQL servers, and a connection to each as a cache's store."""

import os
import shutil
import subprocess
from pathlib import Path

import psycopg2
import redis

from harness.processes import start_process, wait_until

POSTGRES_PROGRAMS = Path("/usr/lib/postgresql/15/bin")


class RedisStore:
    """The store of docs/cache.md."""

    def __init__(self):
        self.redis = redis.Redis(host="127.0.0.1", single_connection_client=True)

    @classmethod
    def start_server(cls):
        options = ["--bind", "127.0.0.1", "--save", ""]
        start_process("redis-server", *options, stdout=subprocess.DEVNULL)
        wait_until(lambda: try_call_database(lambda: cls().redis.ping()))

    def get(self, key):
        return self.redis.get(key)

    def __setitem__(self, key, value):
        self.redis.set(key, value)

    def pop(self, key, default):
        self.redis.delete(key)

    def set_with_ttl(self, key, value, seconds):
        self.redis.set(key, value, px=round(seconds * 1000))

    def get_ttl(self, key):
        ttl_ms = self.redis.pttl(key)
        return None if ttl_ms == -1 else ttl_ms / 1000

    def block_writes(self):
        self.redis.execute_command("CLIENT", "PAUSE", 60_000, "WRITE")

    def count_blocked_writes(self):
        return self.redis.info("clients")["blocked_clients"]

    def unblock_writes(self):
        self.redis.execute_command("CLIENT", "UNPAUSE")


class PostgresStore:
    def __init__(self):
        self.connection = psycopg2.connect(host="127.0.0.1", user="postgres")
        self.connection.autocommit = True
        self.cursor = self.connection.cursor()

    @classmethod
    def start_server(cls):
        """PostgreSQL does not run as root, so this opens the working directory to its user."""
        os.chmod(".", 0o755)
        directory = Path("postgres").absolute()
        directory.mkdir()
        shutil.chown(directory, "postgres")
        options = {"user": "postgres", "stdout": subprocess.DEVNULL}
        command = [POSTGRES_PROGRAMS / "initdb", "--auth=trust", "--no-sync", directory]
        subprocess.run(command, check=True, **options)
        # Without System V or POSIX segments of any size, a killed server leaves little behind.
        settings = ["fsync=off", "shared_buffers=16MB", "dynamic_shared_memory_type=mmap"]
        settings += ["listen_addresses=127.0.0.1", "unix_socket_directories="]
        arguments = [f"--{setting}" for setting in settings]
        start_process(POSTGRES_PROGRAMS / "postgres", "-D", directory, *arguments, **options)
        wait_until(lambda: try_call_database(cls))
        cls().cursor.execute("CREATE TABLE items (key bytea PRIMARY KEY, value bytea)")

    def get(self, key):
        self.cursor.execute("SELECT value FROM items WHERE key = %s", [key])
        row = self.cursor.fetchone()
        return row and bytes(row[0])

    def __setitem__(self, key, value):
        statement = "INSERT INTO items VALUES (%s, %s) ON CONFLICT (key) DO UPDATE SET value = %s"
        self.cursor.execute(statement, [key, value, value])

    def pop(self, key, default):
        self.cursor.execute("DELETE FROM items WHERE key = %s", [key])

    def block_writes(self):
        self.cursor.execute("BEGIN; LOCK TABLE items IN SHARE MODE")

    def count_blocked_writes(self):
        self.cursor.execute("SELECT count(*) FROM pg_locks WHERE NOT granted")
        return self.cursor.fetchone()[0]

    def unblock_writes(self):
        self.cursor.execute("COMMIT")


def try_call_database(function):
    """Returns None while the server starts."""
    try:
        return function()
    except (redis.ConnectionError, psycopg2.OperationalError):
        return None
