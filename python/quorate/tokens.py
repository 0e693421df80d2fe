"""The named tokens of an organization's HTTP API."""

import json
import os
from typing import Literal, TypeAlias, TypedDict, cast

from quorate import _native

_Path: TypeAlias = str | os.PathLike[str]
_Role: TypeAlias = Literal["viewer", "submitter", "administrator"]


class TokenSummary(TypedDict):
    """A token without its secret, as in `quorate token list --json`."""

    name: str
    role: _Role
    created_at: str


def create_token(config_path: _Path, name: str, role: _Role) -> str:
    """Return a new token for the servers of the `client.toml` at `config_path`."""
    return _native.Tokens(config_path).create_token(name, role)


def list_tokens(config_path: _Path) -> list[TokenSummary]:
    """Return the named tokens, ordered by name."""
    return cast("list[TokenSummary]", json.loads(_native.Tokens(config_path).list_tokens()))


def revoke_token(config_path: _Path, name: str) -> None:
    """Revoke the token `name`, also at running servers."""
    _native.Tokens(config_path).revoke_token(name)
