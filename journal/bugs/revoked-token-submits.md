# A revoked token still replaced the bank's input

**Found by** a model testing the HTTP API.

**How it showed.** A request sent its headers, its token was revoked, and its body arrived later. It got 200, and its amounts were in the result.

**Cause.** The token was checked again only before results.

**Fix.** The client library calls a guard before every proposal, and the server's guard checks the request's token. After an earlier proposal of the same request, the outcome is reported as unknown.

**Tests.** `a_token_that_is_revoked_before_its_body_arrives_submits_nothing`.

**Cost.** One more read of the token file per proposal.
