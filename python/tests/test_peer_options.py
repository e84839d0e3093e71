"""The peer options of a client, as arguments and as environment variables."""

import pickle
import socket
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import cep

INVALID_OPTIONS = {
    "listen": "127.0.0.1:70000",
    "advertise": "127.0.0.0/33",
    "upload_limit": "0",
    "download_limit": "fast",
    "location": "site//rack",
    "job": "two\nlines",
}
# A listener cannot bind a link-local address without an interface, so relaying fails at once.
UNUSABLE_ADDRESS = "fe80::1"


@pytest.fixture
def occupied_address() -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield f"127.0.0.1:{server.getsockname()[1]}"


@pytest.mark.usefixtures("cluster")
@pytest.mark.parametrize(("name", "value"), INVALID_OPTIONS.items())
def test_invalid_option_is_named(name: str, value: str, monkeypatch: pytest.MonkeyPatch) -> None:
    constructors: list[Callable[..., object]] = [cep.Client, cep.CepFileSystem]
    for create in constructors:
        with pytest.raises(cep.InvalidRequestError, match=name.replace("_", "-")):
            create(**{name: value})
    variable = f"CEP_{name.upper()}"
    monkeypatch.setenv(variable, value)
    with pytest.raises(cep.InvalidRequestError, match=variable):
        cep.Client()


def test_arguments_override_variables_and_survive_pickling(
    url: str, content: bytes, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name, value in INVALID_OPTIONS.items():
        monkeypatch.setenv(f"CEP_{name.upper()}", value)
    client = cep.Client(
        listen="127.0.0.2",
        advertise="",
        upload_limit=1e9,
        download_limit="1GB",
        location="site/rack",
        job="analysis",
    )
    pickle.loads(pickle.dumps(client)).download(url, tmp_path / "output")
    assert (tmp_path / "output").read_bytes() == content


def test_client_listens_at_the_inherited_address_unless_it_does_not_relay(
    url: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("CEP_LISTEN", UNUSABLE_ADDRESS)
    with pytest.raises(cep.CepError, match="cannot listen"):
        cep.Client().download(url, tmp_path / "a")
    cep.Client(no_relay=True).download(url, tmp_path / "b")
    monkeypatch.setenv("CEP_NO_RELAY", "1")
    cep.Client().download(url, tmp_path / "c")
    with pytest.raises(cep.CepError, match="cannot listen"):
        cep.Client(no_relay=False).download(url, tmp_path / "d")


def test_client_takes_a_free_port_if_the_inherited_one_is_in_use(
    url: str, content: bytes, occupied_address: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("CEP_LISTEN", occupied_address)
    cep.Client().download(url, tmp_path / "output")
    assert (tmp_path / "output").read_bytes() == content
