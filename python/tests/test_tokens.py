"""The named tokens of the HTTP API."""

import json
import subprocess

import pytest
from local_cluster import RISK_DESK

import quorate


def test_tokens_are_shared_with_the_command_line(cluster, executable):
    path = cluster.get_config_path(RISK_DESK)
    secrets = {quorate.create_token(path, name, "viewer") for name in ("analyst", "former")}
    assert [len(secret) for secret in secrets] == [64, 64]
    quorate.revoke_token(path, "former")
    with pytest.raises(quorate.InvalidInputError, match="exists"):
        quorate.create_token(path, "analyst", "administrator")
    with pytest.raises(quorate.InvalidInputError, match="submitter"):
        quorate.create_token(path, "feed", "writer")
    tokens = quorate.list_tokens(path)
    assert [(token["name"], token["role"]) for token in tokens] == [("analyst", "viewer")]
    command = [executable, "token", "list", "--json", "--config", path]
    assert json.loads(subprocess.check_output(command)) == tokens
