# A result that took over 10 s was sent again every 10 s

**Found by** a model testing the connectors.

**How it showed.** On 1 Mbit/s, one client fetched two results of 3.2 MB. The first took 26 s, and the second timed out behind copies of the first.

**Cause.** A client repeats an unanswered request after 10 s, because a full send queue drops messages. It could not see that the answer was arriving, and a party serves every copy.

**Fix.** The transport tells which parties are in the middle of a message. The repetition to such a party waits, for any kind of request. So does that to a party
that has sent its share, while any party is sending.

**Rejected.** If a party ignored a repeated request, a dropped or corrupted share would never be replaced. A longer interval only moves the threshold.

**Test.** `a_result_is_not_requested_again_while_its_shares_arrive`.

**Cost.** A dropped answer is requested again only once its connection has no incomplete message. The arrival of a share still does not extend a timeout.
