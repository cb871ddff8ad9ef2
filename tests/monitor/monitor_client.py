"""Reaches the HTTP interface of a test cluster."""

import http.client
import tomllib

# Closes an HTML attribute and a Prometheus label, and has no space for CliRunner to split at.
MARKUP_NAME = '"}\\<img/src=x/onerror=alert(1)>'


def get_http_address(cluster, allocator_index=0):
    profile = tomllib.loads(cluster.profile_path.read_text())
    host, api_port = profile["allocators"][allocator_index].split(":")
    return f"{host}:{int(api_port) + 2}"


def fetch_path(cluster, path, headers=None, method="GET", allocator_index=0):
    """Returns the status code and the body."""
    connection = http.client.HTTPConnection(get_http_address(cluster, allocator_index), timeout=30)
    connection.request(method, path, headers=headers or {})
    response = connection.getresponse()
    return response.status, response.read().decode()
