# After an upgrade from 0.3.0, the repetition of a saved input exited 1

**Found by** a model testing the clients.

**How it showed.** With an unchanged `client.toml`, repeating the input of a closed occurrence failed with "keeps the bank's earlier policy".

**Cause.** Release 0.3.0 signed "all banks" as their number. The client now signs no number, which compared as stricter.

**Fix.** A closed slot reports a minimum that covers all current banks as "all banks", as the check for [cancellations](cancellation-restores-looser-policy.md) already did.
An open slot still takes the repetition as a new revision, whose policy also covers added banks. Once a bank has joined, the saved policy does accept more, and the refusal is right.

**Tests.** `a_closed_input_whose_minimum_is_the_number_of_all_banks_can_be_repeated`.

**Cost.** None.
