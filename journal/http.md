# The HTTP API and the dashboard

## Problem

A bank's systems need to submit and fetch without starting a process, and operators need to see
whether a party may go down. Whatever serves this sees cleartext amounts or results, and can sign as
the organization.

## Where it runs

| option | verdict |
| --- | --- |
| Inside the party process | Rejected. The risk desk has no party, a submission must work while the bank's party is down, and the party would then hold cleartext amounts. |
| A separate process around `NetworkClient` | Chosen. It holds no state, so a restart loses nothing and every request can be repeated. |

The first handlers would have repeated the command's parsing of `--as-of`, `--round-to` and the series
defaults. These moved to `quorate_client::JobOptions`, which the command line fills, the server
deserializes from the query, and the OpenAPI document is derived from. Python uses it too.

## Authentication

A cookie would make every request of the browser authenticated, also one that another site causes, and
cookies are shared by all ports of `localhost`. So the page keeps the token in `sessionStorage` and sends
it as a header. The token is not put in the printed URL, because a service's output goes to the journal.

The server has no TLS, so an address other than loopback is refused. `--allow-remote-plaintext` lifts
that for a network that only a TLS proxy shares, such as a container network. A warning alone would have
left a default under which amounts cross a network in cleartext.

There is one token, with all of the organization's rights. A read-only token for wall displays is missing.

## Details that the obvious code gets wrong

- **JSON numbers.** `serde_json` reads `0.1` as a float. The server takes the raw digits instead. The
  first version passed them to the file parser as text, which reads `1.234` as one thousand two hundred
  and thirty-four once another row says `"2,50"`. Numbers are now marked as such, like a workbook's.
- **Misspelled options.** `?tpo=10` would create a job for the top 200, under an ID that cannot be
  reused. Unknown query parameters are refused.
- **Early refusals.** Closing a socket with unread input resets it, and a client that is still uploading
  loses the 401 or 413. The server discards input for up to 2 s after its answer. That, and the timeout
  for headers, is why it drives hyper itself instead of calling `axum::serve`.
- **Logs.** An error message quotes the malformed cell. Only the error code is logged, and only the route
  pattern. A test plants an amount in a malformed file and searches the trace-level log for it.
- **An old status.** A page that keeps showing "may go down: yes" after the server has stopped is
  dangerous, so a failed poll clears the status.

## Dashboard

Plain ES modules and CSS, with bars as styled elements. A framework or a chart library would have needed
Node.js in every build, or minified code in the repository. `require-trusted-types-for 'script'` makes the
browser refuse `innerHTML`, so a later change cannot turn a name into markup by accident.

## Speed

Over 20-150 ms links HTTP was 0.2 s faster for a submission and 0.35 s
for a fetch, at 100 and at 40,000 rows: a command must first connect. On loopback the two fetch times
overlap within the noise of the machine. At 1,000,000 rows a submission took 2.10 s against 2.88 s; the
server downloads the counterparty list while it parses the upload, and does not wait for slower parties
before an exit. These two causes were not measured separately.

The client later got a [cache of one list](command-times.md).

## Named tokens

One token could read every report and end a series for good.

| option | verdict |
| --- | --- |
| Hashes in a file that every request reads | Chosen. A revocation needs no signal, and the command works while no server runs. |
| Signed tokens that carry their role | Revoking one needs the same file. |
| Roles ordered by rank | A feed that submits would read every result, so a submitter is no viewer. |
| A permission declared at each handler | A forgotten declaration would be open. One table that defaults to the administrator fails closed. |

A check at the start of a request was not enough, since a stream of results runs for days. The token is checked again before each result.
The access line is written before the handler, because a handler is dropped with its connection while its change can still take effect.
