"""The HTTP and S3 interfaces of `cep gateway`."""

import contextlib
import email
import os
import random
import re
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import quote, unquote, urlsplit

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError
from harness.file_tree import MIB, OPENER, Server, fetch_url, start_server, write_files
from harness.local_cluster import Cluster

# boto3 has no types for its clients.
S3Client = Any


def create_s3_client(gateway: Server, **overrides: str) -> S3Client:
    keys = {f"aws_{name}": gateway.info[name] for name in ("access_key_id", "secret_access_key")}
    config = Config(signature_version="s3v4", retries={"total_max_attempts": 1})
    return boto3.client(
        "s3", endpoint_url=gateway.info["s3_endpoint"], config=config, **keys | overrides
    )


@pytest.fixture(scope="module")
def s3(gateway: Server) -> S3Client:
    return create_s3_client(gateway)


def get_error_code(function: Callable[..., object], **arguments: object) -> str:
    with pytest.raises(ClientError) as error:
        function(**{"Bucket": "cep"} | arguments)
    return error.value.response["Error"]["Code"]


def test_the_alias_latest_is_refused_and_not_absent(
    gateway: Server, s3: S3Client, version: str
) -> None:
    alias = f"{version.split('@')[0]}@latest"
    status, message = fetch_url(f"{gateway.info['url']}/{alias}/a.txt")
    assert status == 400 and f"use {version}".encode() in message
    assert get_error_code(s3.get_object, Key=f"{alias}/a.txt") == "InvalidArgument"
    assert get_error_code(s3.list_objects_v2, Prefix=f"{alias}/") == "InvalidArgument"


def test_both_interfaces_send_each_file(
    gateway: Server, s3: S3Client, version: str, files: dict[str, bytes]
) -> None:
    for name, content in files.items():
        assert fetch_url(f"{gateway.info['url']}/{version}/{quote(name)}") == (200, content)
        assert s3.get_object(Bucket="cep", Key=f"{version}/{name}")["Body"].read() == content
        assert s3.head_object(Bucket="cep", Key=f"{version}/{name}")["ContentLength"] == len(
            content
        )


def test_single_and_multiple_ranges(gateway: Server, version: str, files: dict[str, bytes]) -> None:
    url, content = f"{gateway.info['url']}/{version}/large", files["large"]
    ranges = {
        "-5": content[-5:],
        f"7-{3 * MIB}": content[7 : 3 * MIB + 1],
        "9-9": content[9:10],
        f"{70 * MIB}-": content[70 * MIB :],
    }
    for text, expected in ranges.items():
        assert fetch_url(url, {"Range": f"bytes={text}"}) == (206, expected)
    ranges.popitem()
    with OPENER.open(
        urllib.request.Request(url, headers={"Range": f"bytes={','.join(ranges)}"})
    ) as response:
        header = f"Content-Type: {response.headers['Content-Type']}\r\n\r\n".encode()
        parts = email.message_from_bytes(header + response.read()).get_payload()
    assert [part.get_payload(decode=True) for part in parts] == list(ranges.values())
    assert parts[2]["Content-Range"] == f"bytes 9-9/{len(content)}"


@pytest.mark.parametrize("range_bytes", [MIB, 16 * MIB])
def test_stalled_clients_need_little_memory(cluster: Cluster, range_bytes: int) -> None:
    client_count, response_bytes = 60, 16 * MIB
    directory = cluster.create_directory()
    with open(directory / "a", "wb") as file:
        file.truncate(client_count * response_bytes)
    version = cluster.create_version(directory)
    with (
        start_server(cluster.config, "gateway", "--memory", "128MiB") as server,
        contextlib.ExitStack() as stack,
    ):
        url, connections = urlsplit(server.info["url"]), []
        for start in range(0, client_count * response_bytes, response_bytes):
            offsets = range(start, start + response_bytes, range_bytes)
            ranges = ",".join(f"{offset}-{offset + range_bytes - 1}" for offset in offsets)
            connection = stack.enter_context(socket.create_connection((url.hostname, url.port)))
            request = f"GET {url.path}/{version}/a HTTP/1.1\r\nRange: bytes={ranges}\r\n\r\n"
            connection.sendall(request.encode())
            connections.append(connection)
        assert all(connection.recv(12) == b"HTTP/1.1 206" for connection in connections)
        time.sleep(1)
        status = Path(f"/proc/{server.process.pid}/status").read_text()
    peak_bytes = int(re.findall(r"VmHWM:\s*(\d+) kB", status)[0]) << 10
    assert peak_bytes < 2 * 128 * MIB + client_count * 2 * MIB


def test_http_statuses(gateway: Server, s3: S3Client, version: str) -> None:
    url = f"{gateway.info['url']}/{version}"
    tag = s3.head_object(Bucket="cep", Key=f"{version}/a.txt")["ETag"]
    for path, headers, expected in [
        ("a.txt", {"Range": "bytes=5-"}, 416),
        ("a.txt", {"Range": "bytes=3-1"}, 400),
        ("a.txt", {"Range": "bytes=1-2", "If-Range": tag}, 206),
        ("a.txt", {"Range": "bytes=1-2", "If-Range": '"other"'}, 200),
        ("a.txt", {"If-None-Match": tag}, 304),
        ("a.txt", {"If-Match": tag}, 200),
        ("a0", {"If-Match": tag}, 412),
        ("/a//b", {}, 200),
        ("./a/./b", {}, 200),
        ("a/c/../b", {}, 200),
        ("a/x", {}, 404),
        ("%ff", {}, 400),
    ]:
        assert fetch_url(f"{url}/{path}", headers)[0] == expected, (path, headers)
    assert fetch_url(f"{url}/a.txt", method="PUT")[0] == 405
    assert fetch_url(f"{gateway.info['url']}/none@1/a")[0] == 404


def test_indexes_link_to_every_entry(
    gateway: Server,
    version: str,
    files: dict[str, bytes],
    many_files_version: str,
    many_names: list[str],
) -> None:
    def list_links(path: str) -> list[str]:
        page = fetch_url(f"{gateway.info['url']}{path}")[1].decode()
        assert "<x>" not in page
        return [unquote(link) for link in re.findall('href="([^"]*)"', page)]

    assert f"{version}/" in list_links("")
    assert list_links(f"/{version}") == sorted({"".join(name.partition("/")[:2]) for name in files})
    assert list_links(f"/{many_files_version}/d/") == [
        name[2:].removesuffix("f") for name in many_names
    ]


def test_a_request_needs_the_secret(gateway: Server, s3: S3Client, version: str) -> None:
    endpoint, secret, key = (
        gateway.info["s3_endpoint"],
        gateway.info["secret_access_key"],
        f"{version}/a.txt",
    )
    for path in [
        "",
        key,
        f"cep/{key}",
        f"{secret[:-1]}/{key}",
        f"{secret}0/{key}",
        "cep?list-type=2",
    ]:
        assert fetch_url(f"{endpoint}/{path}")[0] == 403
    for name, code in [
        ("aws_secret_access_key", "SignatureDoesNotMatch"),
        ("aws_access_key_id", "InvalidAccessKeyId"),
    ]:
        assert (
            get_error_code(create_s3_client(gateway, **{name: "other"}).get_object, Key=key) == code
        )
    presigned_url = s3.generate_presigned_url("get_object", {"Bucket": "cep", "Key": key})
    assert fetch_url(presigned_url) == (200, b"a.txt")
    assert fetch_url(presigned_url.replace("a.txt", "a0"))[0] == 403


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to become another user")
def test_the_url_is_useless_to_another_user(gateway: Server, version: str) -> None:
    url, secret = gateway.info["url"], gateway.info["secret_access_key"]

    def fetch_as_other_user(root_url: str) -> str:
        command = ["curl", "-q", "--silent", "--noproxy", "*", f"{root_url}/{version}/a.txt"]
        return subprocess.run(command, user=65534, cwd="/", capture_output=True, text=True).stdout

    assert "valid only for the gateway's user" in fetch_as_other_user(url)
    assert fetch_as_other_user(f"{gateway.info['s3_endpoint']}/{secret}") == "a.txt"
    assert secret not in url
    client = create_s3_client(gateway, aws_secret_access_key=url.rpartition("/")[2])
    assert get_error_code(client.get_object, Key=f"{version}/a.txt") == "SignatureDoesNotMatch"


def test_the_end_of_the_gateway_resets_a_response(cluster: Cluster, version: str) -> None:
    with (
        start_server(cluster.config, "gateway") as server,
        OPENER.open(f"{server.info['url']}/{version}/large") as response,
    ):
        server.process.kill()
        with pytest.raises(ConnectionResetError):
            while response.read(MIB):
                pass


def test_a_listing_of_an_unsealed_or_removed_version_fails(cluster: Cluster, s3: S3Client) -> None:
    cluster.publish_path("listed@1", write_files(cluster, {"a": b"1", "b": b"2"}), 0)
    for prefix in ["listed@1", "listed@1/", "listed@1/a", "listed@2/"]:
        assert get_error_code(s3.list_objects_v2, Prefix=prefix) == "NoSuchKey"
    cluster.run_command("seal", "listed@1")
    cluster.run_command("rm", "listed@1")
    for arguments in [
        {"Prefix": "listed@1"},
        {"Prefix": "listed@1/"},
        {"Prefix": "list", "ContinuationToken": "listed@1/a"},
        {"ContinuationToken": "listed@1/a"},
    ]:
        assert get_error_code(s3.list_objects_v2, **arguments) == "ServiceUnavailable"
    assert get_error_code(s3.list_objects, Marker="listed@1/a") == "ServiceUnavailable"


def test_other_s3_operations(
    s3: S3Client, version: str, files: dict[str, bytes], tmp_path: Path
) -> None:
    assert [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]] == ["cep"]
    s3.head_bucket(Bucket="cep")
    assert s3.get_bucket_location(Bucket="cep")["LocationConstraint"] is None
    s3.download_file("cep", f"{version}/large", tmp_path / "large")
    assert (tmp_path / "large").read_bytes() == files["large"]
    for key in ["x", version, f"{version}/a", f"{version}/a/", f"{version}/a.txt/"]:
        assert get_error_code(s3.get_object, Key=key) == "NoSuchKey"
    assert get_error_code(s3.list_objects_v2, Bucket="other") == "NoSuchBucket"
    assert get_error_code(s3.list_objects_v2, Delimiter="-") == "InvalidArgument"
    assert get_error_code(s3.put_object, Key=f"{version}/a.txt") == "MethodNotAllowed"
    assert get_error_code(s3.get_object_tagging, Key=f"{version}/a.txt") == "NotImplemented"


def select_keys(keys: list[str], prefix: str, delimiter: str, after: str) -> list[str]:
    """Returns the keys and common prefixes that S3 lists."""
    rests = (key[len(prefix) :] for key in keys if key.startswith(prefix))
    items = {prefix + ("".join(rest.partition("/")[:2]) if delimiter else rest) for rest in rests}
    return sorted(item for item in items if item > after)


def list_keys(
    s3: S3Client, operation: str, page_size: int, max_count: int, **arguments: str
) -> list[str]:
    keys: list[str] = []
    for page in s3.get_paginator(operation).paginate(
        Bucket="cep", PaginationConfig={"PageSize": page_size}, **arguments
    ):
        page_keys = [item["Key"] for item in page.get("Contents", [])]
        keys += sorted(page_keys + [item["Prefix"] for item in page.get("CommonPrefixes", [])])
        if len(keys) >= max_count:
            break
    return keys[:max_count]


def test_listings_equal_a_model(
    cluster: Cluster,
    s3: S3Client,
    files: dict[str, bytes],
    many_files_version: str,
    many_names: list[str],
) -> None:
    # "s@1.1/" precedes "s@1/", although "s@1" precedes "s@1.1".
    names, versions = [name for name in files if name != "large"], ["s@1", "s@1.1", "s@10"]
    for version in versions:
        cluster.publish_path(version, write_files(cluster, dict.fromkeys(names, b"")), 0)
        cluster.run_command("seal", version)
    few_keys = [f"{version}/{name}" for version in versions for name in names]
    many_keys = [f"{many_files_version}/{name}" for name in many_names]
    generator = random.Random(1)
    for keys, min_length in [(few_keys, 2)] * 100 + [(many_keys, len(many_files_version) + 1)] * 30:
        prefix = generator.choice(keys)[: min_length + generator.randrange(8)]
        after = generator.choice(keys)[
            : generator.choice([0, min_length + generator.randrange(9), 999])
        ]
        operation, after_name = generator.choice(
            [("list_objects", "Marker"), ("list_objects_v2", "StartAfter")]
        )
        arguments = {"Prefix": prefix, "Delimiter": generator.choice(["", "/"]), after_name: after}
        listed = list_keys(s3, operation, generator.randint(2, 9), 12, **arguments)
        assert listed == select_keys(keys, *arguments.values())[:12], arguments
    assert (
        list_keys(s3, "list_objects_v2", 5000, 10**6, Prefix=f"{many_files_version}/") == many_keys
    )


def test_tls_and_a_given_secret(
    cluster: Cluster,
    version: str,
    run_tool: Callable[..., str],
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    subject = ["-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1"]
    run_tool(
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "rsa:2048",
        "-nodes",
        "-keyout",
        key,
        "-out",
        certificate,
        *subject,
    )
    monkeypatch.setenv("CEP_GATEWAY_SECRET", "0123456789-abcdef")
    with start_server(
        cluster.config, "gateway", "--tls-certificate", certificate, "--tls-key", key
    ) as server:
        url = f"{server.info['s3_endpoint']}/0123456789-abcdef/{version}/a.txt"
        assert url.startswith("https://127.0.0.1:")
        assert run_tool("curl", "--noproxy", "*", "--cacert", certificate, url) == "a.txt"
    assert server.process.returncode == 0


def test_bad_arguments_are_refused(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("CEP_GATEWAY_SECRET", "short")
    for arguments, message in [
        (["--listen", "0.0.0.0"], "is not a loopback address"),
        (["--tls-certificate", "none.pem", "--tls-key", "none.pem"], "cannot read the certificate"),
        ([], "invalid CEP_GATEWAY_SECRET"),
    ]:
        result = cluster.run_command("gateway", *arguments, check=False)
        assert result.returncode == 2 and message in result.stderr
