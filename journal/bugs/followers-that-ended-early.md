# Followers ended although their series continued

**Found by** models testing the connectors and the clients.

**How it showed.** The stream of `/results` ended like a finished series when its token was revoked or unreadable, and was refused with 504
below quorum. `job result SERIES --follow` exited 3 while one restarted party answered.

**Cause.** The token check cut the body without an error. The handler checked the job once, with a read that can need a quorum. A plain ID
needs the parties' time, which a party does not know before it has a quorum, and that timeout was final.

**Fix.** A failed token check is the last line of `/results`, and aborts an export. Below quorum the stream starts without the check, whose
refusal becomes its last line. A follower repeats the read of the time while any party answers, and resolves the ID for the start of its
call.

**Tests.** `end_to_end/http_following.rs`, `end_to_end/http_tokens.rs`, and
`a_follower_of_a_series_waits_while_the_parties_time_is_unknown`.

**Cost.** Below quorum, a request that would be refused gets status 200 and a late error line.
