# `job amend --check` ignored `min_holder_count`

**Found by** a model testing the clients.

**How it showed.** The check did not say that banks would refuse new inputs after an amendment had lowered `--min-holders`.

**Cause.** An input's terms had the holder rule, which protects that input, and not the bank's minimum.

**Fix.** The terms have the minimum too. It stays outside their policy, so that a repeated submission does not count as stricter than an input of 0.4.0.

**Tests.** `a_check_names_the_banks_whose_policies_demand_the_minimum_of_holders`.

**Cost.** A new variant of the signed terms, used only with such a policy. An input of 0.4.0 has no minimum, so the check learns it from the bank's next input.
