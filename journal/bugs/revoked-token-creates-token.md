# A revoked token created another token

**Found by** a model testing the clients.

**How it showed.** A request to create a token waited behind four files that were being parsed. `token revoke` exited 0, and the request then returned a working administrator's token.

**Cause.** Only requests that reach the cluster checked their token again before they took effect.

**Fix.** The file of tokens calls the same guard while it holds its lock, which a revocation needs too.

**Test.** `a_token_that_is_revoked_while_its_request_waits_creates_no_token`. **Cost.** None.
