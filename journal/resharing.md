# Resharing

## Problem

Clients talk only to the latest roster epoch, and the old one erases its shares. Every stored result therefore has to become a sharing of the new parties: up to 270,000 of them,
with any 2t+1 old and any 2t'+1 new parties. Sharing each share and interpolating is the easy part. The new shares fit together only if all new parties combine the same dealings of the same dealers,
and a dealer can stop for good halfway. [Resharing](../docs/design/resharing.md) has the chosen rules. Unless a row names a test, the alternatives below were compared only on paper.

## Agreeing on the dealings of a result

| option | verdict |
| --- | --- |
| The old parties hold sharings of the new coefficients, so that any dealers give the same polynomial. | It needs no agreement and no check between new parties. But those sharings are free only with PRSS, so it would be a second mechanism, for up to 13 parties. |
| A register decides the dealers first. | A decided dealer that stops blocks the result. |
| One register per result decides by receipts. | 270,000 decisions stay in the log, because an archived job has no group with which they could be deleted. |
| One such register per batch | The parties disagree on a batch's members while jobs finish and expire. One lost result blocks its batch, and every share is written twice. |
| The sharing's ID covers the dealings, and a file counts at once. | Rejected. If announcements reach one party at a time and the dealers restart in between, parties keep files of different sharings. With this rule, the simulator test of that schedule never retires the old epoch. |
| The same, but a file counts only when 2t'+1 parties have that sharing. | Replaced. A counted file could still be replaced after 5 s without responsive holders, so the parties that permit the retirement could hold different sharings. |
| A durable lock before the count. A locked file yields to a majority of locks. | Rejected by the model at n=5, t=2. One lost disk gives two majorities, parties swap sharings on old reports, and a second lost disk leaves two files of each. |
| The same, but only the locks of a party's first store count, by nonce. | Not built. It needs a durable mark that no backup restores, and the next rule needs none. |
| A locked file yields to more than (n'+t')/2 locks. | Chosen. It costs one more record write and one more hop per result. |

The price of having no register is that locks can split. That needs 2t'+1 equal files, some of whose holders then reshare again. Nothing is lost, but the result then waits until enough parties agree.

## The seed of a dealing

| option | verdict |
| --- | --- |
| Fresh randomness, kept until every new party has asked | The dealer's memory or disk grows with the slowest receiver. |
| A hash keyed with the dealer's identity | It survives restarts. But t old shares and a guess of the result give the dealer's share, and its key then confirms the guess against a digest or a piece. A key that is stolen after the erasure would count as a share. |
| A hash keyed with a secret of the process | Chosen. A restart looks like a dealer that has stopped, which the selection must handle anyway. |

## Evidence

- The rank of a coalition's view, with every dealer dealing twice and six opened sets of checks, is independent of the secret for t old and t' new parties. With one more of either it is not. Both fields, three pairs of thresholds.
- Unit tests go from 3 to 100 parties in both directions, with wrong shares, wrong pieces, restarts and cut links. They found two faults in the first version.
  A chunk's seed omitted its index, so equal chunks had equal pieces. And a party did not avoid a dealer whose offers it never got, so a bare quorum kept selecting that dealer.
- In the simulator, results stay readable across disjoint sets of parties, 14 to 13 to 14 parties, and six kinds of faults at each hop of the resharing.
- One simulator run moved 900 small results in about 3 s of virtual time, at 4 parties and 100 to 150 ms per hop.
- The time for a year of results on real processes, and its cost to due jobs, have not been measured.
