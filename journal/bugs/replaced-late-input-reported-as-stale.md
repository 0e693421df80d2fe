# The status named a bank as stale although the result had its timely input

**Found by** a model testing inputs and votes.

**How it showed.** While one party lagged, a bank whose timely input had replaced its late one was both in `submitted_banks` and in `stale_banks`.

**Cause.** The client took the union of the parties' views, which was right only while a bank could change from absent alone.

**Fix.** Everything about a bank's input comes from one view: that with the plan, or else that with a timely input, or else that with the latest.

**Tests.** `a_lagging_party_does_not_make_the_bank_of_a_replaced_late_input_stale`.

**Cost.** None.
