# A running client listed the banks from before a change of the parties

**Found by** a model testing the clients.

**How it showed.** After `--add-party`, Python's `Client.banks` lacked the new bank. A program built from it omitted that bank, and its result named no absent one.

**Cause.** `get_bank_names` read the roster of the client's first connection. HTTP was not affected, since it clones the client for each request.

**Fix.** It reads the latest roster, as `get_roster` does.

**Test.** `a_running_client_lists_a_bank_that_has_joined_with_a_party`. **Cost.** None.
